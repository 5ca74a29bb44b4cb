package clients

import (
	"container/list"
	"context"
	"sync"
	"time"
)

const (
	maxActiveDebitCount = 256
	// maxStalledDebitCount replaces maxActiveDebitCount once a shard has answered no debit for hedgeDelay.
	maxStalledDebitCount = 4
)

// debitQueue bounds the debits of a shard that send attempts. The retries of all that accumulate in a failover would overload this process.
type debitQueue struct {
	mutex        sync.Mutex
	activeCount  int
	progressTime time.Time
	waiters      list.List // of chan struct{}, the oldest first
}

// beginDebit must be followed by endDebit, unless it returns the error of ctx.
func (q *debitQueue) beginDebit(ctx context.Context) error {
	q.mutex.Lock()
	if q.activeCount == 0 {
		q.progressTime = time.Now()
	}
	admitted := make(chan struct{}, 1)
	waiter := q.waiters.PushBack(admitted)
	q.admitWaiters()
	q.mutex.Unlock()
	select {
	case <-admitted:
		return nil
	case <-ctx.Done():
	}
	q.mutex.Lock()
	q.waiters.Remove(waiter)
	q.mutex.Unlock()
	if len(admitted) > 0 {
		q.endDebit(false)
	}
	return ctx.Err()
}

func (q *debitQueue) endDebit(isAnswered bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.activeCount--; isAnswered {
		q.progressTime = time.Now()
	}
	q.admitWaiters()
}

// admitWaiters gives a stalled shard the newest debits, because the oldest may all expire before a reply shows its recovery.
func (q *debitQueue) admitWaiters() {
	limit, getNext := maxActiveDebitCount, q.waiters.Front
	if time.Since(q.progressTime) > hedgeDelay {
		limit, getNext = maxStalledDebitCount, q.waiters.Back
	}
	for ; q.activeCount < limit && q.waiters.Len() > 0; q.activeCount++ {
		q.waiters.Remove(getNext()).(chan struct{}) <- struct{}{}
	}
}
