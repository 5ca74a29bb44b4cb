package node

import (
	"os"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestDescriptorTableGrowsBeforeItIsNeeded(t *testing.T) {
	growDescriptorTable()
	var limit unix.Rlimit
	require.NoError(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &limit))
	status, err := os.ReadFile("/proc/self/status")
	require.NoError(t, err)
	actual, err := strconv.ParseUint(string(regexp.MustCompile(`FDSize:\s*(\d+)`).FindSubmatch(status)[1]), 10, 64)
	require.NoError(t, err)
	require.GreaterOrEqual(t, actual, min(limit.Cur, descriptorTableSize))
}
