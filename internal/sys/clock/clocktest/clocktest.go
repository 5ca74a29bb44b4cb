// Package clocktest lets a test wait, in real time, for a condition.
package clocktest

import (
	"context"
	"testing"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// WaitUntil evaluates condition, on the caller's goroutine, until it is true. It fails the test after timeout.
func WaitUntil(t testing.TB, timeout time.Duration, description string, condition func() bool) {
	t.Helper()
	deadline, isTrue := time.Now().Add(timeout), false
	clock.PollUntil(context.Background(), time.Millisecond, time.Millisecond, func() bool {
		isTrue = condition()
		return isTrue || time.Now().After(deadline)
	})
	if !isTrue {
		t.Fatalf("timeout of %v waiting until %s", timeout, description)
	}
}
