package adminclient

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// permanentError marks an error that a retry does not change.
type permanentError struct{ error }

// MarkPermanent makes RetryUntilSuccess return err without a further attempt, if attempt returns the result.
func MarkPermanent(err error) error { return permanentError{err} }

// RetryUntilSuccess calls attempt, with an increasing delay, until it returns nil, ErrAccessDenied or a
// result of MarkPermanent. If ctx is done first, the error includes the last failure that ctx did not cause.
func RetryUntilSuccess(ctx context.Context, attempt func() error) error {
	const minDelay, maxDelay = 5 * time.Millisecond, 100 * time.Millisecond
	var err, lastFailure error
	isDone := clock.PollUntil(ctx, minDelay, maxDelay, func() bool {
		err = attempt()
		if permanent, isPermanent := errors.AsType[permanentError](err); isPermanent {
			err = permanent.error
			return true
		}
		if lastFailure == nil || ctx.Err() == nil {
			lastFailure = err
		}
		return err == nil || errors.Is(err, ErrAccessDenied) && !errors.Is(err, ErrUsersUnconfirmed)
	})
	if !isDone {
		return fmt.Errorf("%w: %w", context.Cause(ctx), lastFailure)
	}
	return err
}
