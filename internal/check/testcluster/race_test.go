//go:build race

package testcluster

import (
	"fmt"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

// errorRecorder records the errors of a test, which then does not fail.
type errorRecorder struct {
	testing.TB
	messages string
}

func (r *errorRecorder) Errorf(format string, values ...any) {
	r.messages += fmt.Sprintf(format, values...)
}

func TestDataRaceInChildProcessFailsTheTest(t *testing.T) {
	require.True(t, hasRaceDetector())
	var recorder errorRecorder
	t.Run("child", func(t *testing.T) {
		recorder.TB = t
		failOnRaceReports(&recorder)
		require.Error(t, exec.Command("go", "run", "-race", "./testdata/datarace").Run())
	})
	require.Contains(t, recorder.messages, "WARNING: DATA RACE")
}
