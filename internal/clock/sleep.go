package clock

import (
	"context"
	"time"
)

// SleepUntilDone blocks for duration of real time, or until ctx is done.
func SleepUntilDone(ctx context.Context, duration time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
}
