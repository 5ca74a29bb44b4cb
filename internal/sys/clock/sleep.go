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
