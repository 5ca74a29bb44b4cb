package stockclients

import (
	"context"
	"fmt"
	"strconv"
	"sync"

	"github.com/bellhaven-pay/leasekv/examples/clients"
)

const initialLimit = 1_000_000

// card checks the answers for one key, which all libraries share. Every debit is of 1, so the
// remaining limit identifies its position in the order of the debits.
type card struct {
	key string

	lock         sync.Mutex
	startedCount int64
	// acknowledged is the lowest limit in any reply so far. No later call may see a higher one.
	acknowledged int64
	// requestIDs maps the remaining limit in each debit's reply to the debit's ID.
	requestIDs map[int64]string
}

func newCard(key string) *card {
	return &card{key: key, acknowledged: initialLimit, requestIDs: map[int64]string{}}
}

// beginCall returns the highest limit that a call starting now may see, and a request ID.
func (c *card) beginCall(debitCount int64) (maximum int64, requestID string) {
	c.lock.Lock()
	defer c.lock.Unlock()
	c.startedCount += debitCount
	return c.acknowledged - debitCount, fmt.Sprint("swipe-", c.startedCount)
}

// endCall checks the limit in a reply. requestID is empty for a read.
func (c *card) endCall(maximum, actual int64, requestID string) error {
	c.lock.Lock()
	defer c.lock.Unlock()
	if minimum := initialLimit - c.startedCount; actual < minimum || actual > maximum {
		return fmt.Errorf("expected a limit from %d to %d, actual %d", minimum, maximum, actual)
	}
	c.acknowledged = min(c.acknowledged, actual)
	if requestID == "" {
		return nil
	}
	if otherID, found := c.requestIDs[actual]; found {
		return fmt.Errorf("debits %s and %s both left the limit %d", otherID, requestID, actual)
	}
	c.requestIDs[actual] = requestID
	return nil
}

func (c *card) checkRead(ctx context.Context, s store) error {
	maximum, _ := c.beginCall(0)
	text, err := s.Get(ctx, c.key)
	if err != nil {
		return err
	}
	actual, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		return err
	}
	return c.endCall(maximum, actual, "")
}

func (c *card) checkDebit(ctx context.Context, s store) error {
	maximum, requestID := c.beginCall(1)
	decision, err := s.Debit(ctx, c.key, 1, requestID)
	if err != nil {
		return err
	}
	if !decision.IsApproved {
		return fmt.Errorf("expected the approval of %s, actual %+v", requestID, decision)
	}
	return c.endCall(maximum, decision.Remaining, requestID)
}

// checkFinalState runs after all calls have ended. It expects that every debit was applied exactly once,
// that the first one is still remembered, and that an excessive one is declined.
func (c *card) checkFinalState(ctx context.Context, s store) error {
	remaining := initialLimit - c.startedCount
	first, err := s.Debit(ctx, c.key, 1, c.requestIDs[initialLimit-1])
	if expected := (clients.Decision{IsApproved: true, Remaining: initialLimit - 1}); err != nil || first != expected {
		return fmt.Errorf("repeated debit: expected %+v, actual %+v and error %w", expected, first, err)
	}
	excessive, err := s.Debit(ctx, c.key, remaining+1, "excessive")
	if expected := (clients.Decision{Remaining: remaining}); err != nil || excessive != expected {
		return fmt.Errorf("excessive debit: expected %+v, actual %+v and error %w", expected, excessive, err)
	}
	if actual, err := s.Get(ctx, c.key); err != nil || actual != fmt.Sprint(remaining) {
		return fmt.Errorf("final limit: expected %d, actual %q and error %w", remaining, actual, err)
	}
	return nil
}
