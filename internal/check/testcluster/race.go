package testcluster

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// hasRaceDetector reports whether this program was built with -race.
func hasRaceDetector() bool {
	build, isKnown := debug.ReadBuildInfo()
	return isKnown && slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// redirectRaceReports makes each later child process write its reports to the file <prefix>.<process ID>.
// An exit status would not do: tests kill nodes, and the supervisor restarts those that fail.
var redirectRaceReports = sync.OnceValues(func() (prefix string, err error) {
	prefix = filepath.Join(os.TempDir(), "leasekv-race-"+rand.Text())
	return prefix, os.Setenv("GORACE", "atexit_sleep_ms=0 log_path='"+prefix+"'")
})

// failOnRaceReports fails the test at its end if a child process has reported a data race.
func failOnRaceReports(t testing.TB) {
	prefix, err := redirectRaceReports()
	require.NoError(t, err)
	t.Cleanup(func() {
		paths, err := filepath.Glob(prefix + ".*")
		require.NoError(t, err)
		for _, path := range paths {
			// Of parallel tests, the one that removes the file fails.
			if report, _ := os.ReadFile(path); !os.IsNotExist(os.Remove(path)) {
				t.Errorf("process %s reported a data race:\n%s", filepath.Ext(path)[1:], report)
			}
		}
	})
}
