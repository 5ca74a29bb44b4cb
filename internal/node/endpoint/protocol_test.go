package endpoint

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheSameProgramHasTheSameFormat(t *testing.T) {
	const outputVariable = "LEASEKV_TEST_FORMAT_PATH"
	format, err := describeFormat()
	require.NoError(t, err)
	if path := os.Getenv(outputVariable); path != "" {
		require.NoError(t, os.WriteFile(path, []byte(format), 0o600))
		return
	}
	ownPath, err := os.Executable()
	require.NoError(t, err)
	program, err := os.ReadFile(ownPath)
	require.NoError(t, err)
	otherPath, outputPath := filepath.Join(t.TempDir(), "other"), filepath.Join(t.TempDir(), "format")
	require.NoError(t, os.WriteFile(otherPath, append(program, 0), 0o700))
	for _, path := range []string{ownPath, otherPath} {
		command := exec.CommandContext(t.Context(), path, "-test.run=^"+t.Name()+"$")
		command.Env = append(os.Environ(), outputVariable+"="+outputPath)
		require.NoError(t, command.Run())
		actual, err := os.ReadFile(outputPath)
		require.NoError(t, err)
		require.Equal(t, path == ownPath, string(actual) == format, "%s has the format %q", path, actual)
	}
}
