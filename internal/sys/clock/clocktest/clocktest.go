// Package clocktest lets a test wait, in real time, for a condition.
package clocktest

import (
	"testing"
	"time"
)

// WaitUntil evaluates condition, on the caller's goroutine, until it is true. It fails the test after timeout.
func WaitUntil(t testing.TB, timeout time.Duration, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(timeout); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout of %v waiting until %s", timeout, description)
		}
	}
}
