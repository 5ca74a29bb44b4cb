package affinity

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestChildrenShareOneCounter(t *testing.T) {
	if os.Getenv(descriptorVariable) != "" {
		counters, err := MapInheritedCounters()
		require.NoError(t, err)
		fmt.Printf("value %d\n", counters.RequestLoad.Add(5))
		return
	}
	file, err := CreateCounterFile()
	require.NoError(t, err)
	defer file.Close()
	for _, expected := range []string{"value 5\n", "value 10\n"} {
		command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		command.ExtraFiles = []*os.File{os.Stdin} // shifts the descriptor, like the supervisor's lock
		PassCounterFile(command, file)
		actual, err := command.CombinedOutput()
		require.NoError(t, err, "%s", actual)
		require.Contains(t, string(actual), expected)
	}
}

func TestMapInheritedRejectsOtherDescriptors(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "data"))
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, file.Truncate(fileSize))
	for _, value := range []string{"", "x", "-1", fmt.Sprint(file.Fd())} {
		t.Setenv(descriptorVariable, value)
		_, err := MapInheritedCounters()
		require.ErrorContains(t, err, descriptorVariable, value)
	}
}
