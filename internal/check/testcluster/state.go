package testcluster

import (
	"sync"
	"testing"
)

// stateDirectories maps each testing.TB to its XDG_STATE_HOME.
var stateDirectories sync.Map

// FormatStateVariable returns the element of a command's environment that deletes its identity files when t ends.
func FormatStateVariable(t testing.TB) string {
	directory, found := stateDirectories.Load(t)
	if !found {
		directory, _ = stateDirectories.LoadOrStore(t, t.TempDir())
	}
	return "XDG_STATE_HOME=" + directory.(string)
}
