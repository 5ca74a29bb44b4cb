package bench

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

const (
	// expiryOffset is the least time from the end of the warm-up to the expiry, in which the last writes finish.
	expiryOffset       = time.Second
	expiryPollInterval = 50 * time.Millisecond
)

// getExpiryTime returns the time before which no hold of WorkloadExpire may expire. HOLD takes whole seconds, so the
// deadlines lie in the following second, at the fraction at which their requests were sent.
func (o *Options) getExpiryTime() time.Duration {
	return (o.WarmUp + expiryOffset + time.Second - 1).Truncate(time.Second)
}

// expiryState complements the keyState of one key.
type expiryState struct {
	initial version
	// hasLateHold means that a hold may have been opened after another one had expired.
	hasLateHold atomic.Bool
}

// expiryChecker checks the answers of WorkloadExpire from startTime on, when versions fall back to their initial values.
type expiryChecker struct {
	*checker
	startTime    time.Duration
	expiryStates []expiryState // by keyID
	// lastHeldTime is that of the last answer in which a hold was still open.
	lastHeldTime atomic.Int64
}

// newExpiryChecker must follow the preload.
func newExpiryChecker(base *checker, startTime time.Duration) *expiryChecker {
	c := &expiryChecker{checker: base, startTime: startTime, expiryStates: make([]expiryState, len(base.states))}
	for key := range c.expiryStates {
		c.expiryStates[key].initial = base.getFloor(keyID(key))
	}
	return c
}

// hasBegun accepts the nil receiver of the other workloads.
func (c *expiryChecker) hasBegun(now time.Duration) bool { return c != nil && now >= c.startTime }

// checkRange verifies that actual reflects from none to all of the holds that were sent.
func (c *expiryChecker) checkRange(key keyID, actual version, isValid bool) bool {
	initial, ceiling := c.expiryStates[key].initial, c.states[key].ceiling.Load()
	isValid = isValid && initial <= actual && actual <= ceiling
	if !isValid {
		c.reportViolation(WrongValue, key, fmt.Sprintf("the balance is not the initial one minus 0 to %d open holds", ceiling-initial))
	}
	return isValid
}

// checkLateHold replaces checkDebit.
func (c *expiryChecker) checkLateHold(key keyID, balance int64) version {
	actual, isValid := c.keys.decodeBalance(key, balance)
	c.checkRange(key, actual, isValid)
	c.expiryStates[key].hasLateHold.Store(true)
	c.acknowledgeCharge(key)
	return actual
}

// checkExpiringValue replaces checkRead, and reports whether a hold of the key is still open. Each expiry counts as
// one more write, so the floor continues to rise.
func (c *expiryChecker) checkExpiringValue(read *request, value []byte, now time.Duration) (isHeld bool) {
	actual, isValid := c.keys.decodeValue(read.key, value)
	if !c.checkRange(read.key, actual, isValid && len(value) == balanceSize) {
		return false
	}
	state, expiry := &c.states[read.key], &c.expiryStates[read.key]
	if ceiling := state.ceiling.Load(); read.intendedTime >= c.startTime && state.acknowledged.Load() == ceiling && !expiry.hasLateHold.Load() {
		if expiredCount := ceiling - actual; ceiling+expiredCount < read.floor {
			c.reportViolation(StaleRead, read.key, fmt.Sprintf("the reply reflects %d expired holds, expected at least %d", expiredCount, read.floor-ceiling))
		} else {
			state.raiseFloor(ceiling + expiredCount)
		}
	}
	// Threads may overwrite each other's nearly equal times. The margin keeps them from writing at every answer.
	if isHeld = actual > expiry.initial; isHeld && now > time.Duration(c.lastHeldTime.Load())+time.Millisecond {
		c.lastHeldTime.Store(int64(now))
	}
	return isHeld
}

// waitForExpiry reads the keys of b until all their holds have expired. A write that was retried until its
// timeout opens its hold that much later, and log time stands still while a shard has no leader.
func (l *Load) waitForExpiry(ctx context.Context, b *batch) error {
	deadline := max(l.getEndTime(), l.expiry.startTime+time.Second) + l.options.WriteTimeout + l.options.ReadTimeout
	for delay := l.expiry.startTime - l.getTime(); clock.SleepUntilDone(ctx, delay); delay = expiryPollInterval {
		sendTime, isAnyHeld := l.getTime(), false
		values, err := l.readBatch(ctx, b)
		if err != nil {
			return err
		}
		for index, key := range b.keys {
			isHeld := l.expiry.checkExpiringValue(&request{intendedTime: sendTime, key: key, floor: l.checker.getFloor(key)}, values[index], l.getTime())
			if isHeld && sendTime > deadline {
				l.checker.reportViolation(LostWrite, key, fmt.Sprintf("a hold is still open %v after its expiry time", sendTime-l.expiry.startTime))
			}
			isAnyHeld = isAnyHeld || isHeld
		}
		if !isAnyHeld || sendTime > deadline {
			return nil
		}
	}
	return context.Cause(ctx)
}
