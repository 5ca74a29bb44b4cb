package testcluster

import (
	"sync"
	"testing"

	"github.com/bellhaven-pay/leasekv/internal/ops/reconciler"
)

// stateDirectories maps each testing.TB to its XDG_STATE_HOME.
var stateDirectories sync.Map

// unadoptedTests has a key for each testing.TB that has called DisableAdoption.
var unadoptedTests sync.Map

// DisableAdoption leaves the clusters of t, but not of its subtests, as they are between an upgrade and leasekv adopt.
func DisableAdoption(t testing.TB) { unadoptedTests.Store(t, true) }

func listAdoptionVariables(t testing.TB) []string {
	if _, found := unadoptedTests.Load(t); found {
		return []string{reconciler.AdoptionVariable + "=0"}
	}
	return nil
}

// FormatStateVariable returns the element of a command's environment that deletes its identity files when t ends.
func FormatStateVariable(t testing.TB) string {
	directory, found := stateDirectories.Load(t)
	if !found {
		directory, _ = stateDirectories.LoadOrStore(t, t.TempDir())
	}
	return "XDG_STATE_HOME=" + directory.(string)
}
