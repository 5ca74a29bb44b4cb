package clock

import (
	"context"
	"time"
)

// SleepUntilDone blocks for duration of real time, or until ctx is done. It reports whether duration has elapsed.
func SleepUntilDone(ctx context.Context, duration time.Duration) (hasElapsed bool) {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}

// PollUntil calls isDone until it returns true or ctx is done, and returns its last result.
// The delay between two calls doubles from minDelay up to maxDelay.
func PollUntil(ctx context.Context, minDelay, maxDelay time.Duration, isDone func() bool) bool {
	for delay := minDelay; !isDone(); delay = min(2*delay, maxDelay) {
		if !SleepUntilDone(ctx, delay) {
			return false
		}
	}
	return true
}
