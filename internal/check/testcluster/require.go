package testcluster

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
)

// RequireSuccess runs leasekv with arguments, requires exit status 0, and returns the output.
func RequireSuccess(t testing.TB, arguments ...string) string {
	t.Helper()
	output, err := RunCommand(t, arguments...)
	require.NoError(t, err, "leasekv %q", arguments)
	return output
}

// RequireFailure runs leasekv with arguments, requires exit status 1, and returns the output.
func RequireFailure(t testing.TB, arguments ...string) string {
	t.Helper()
	output, err := RunCommand(t, arguments...)
	require.EqualError(t, err, "exit status 1", "leasekv %q", arguments)
	return output
}

// RequireSubstrings fails the test unless actual contains each of expected.
func RequireSubstrings(t testing.TB, actual string, expected ...string) {
	t.Helper()
	for _, substring := range expected {
		require.Contains(t, actual, substring)
	}
}

// WaitUntil repeats check until it returns nil. After Timeout it fails the test with the last error.
func WaitUntil(t testing.TB, check func() error) {
	t.Helper()
	require.NoError(t, adminclient.RetryUntilSuccess(NewContext(t), check))
}

// WaitForValue waits until getValue returns expected.
func WaitForValue(t testing.TB, expected string, getValue func() string) {
	t.Helper()
	WaitUntil(t, func() error {
		if actual := getValue(); actual != expected {
			return fmt.Errorf("expected %q, actual %q", expected, actual)
		}
		return nil
	})
}

// WaitForOutput waits until the output of process contains expected.
func WaitForOutput(t testing.TB, process *supervisor.Process, expected string) {
	t.Helper()
	WaitUntil(t, func() error {
		if actual := process.GetOutput(); !strings.Contains(actual, expected) {
			return fmt.Errorf("expected %q in the output, actual %q", expected, actual)
		}
		return nil
	})
}
