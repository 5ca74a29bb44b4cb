package discovery

import (
	"context"
	"sync"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

const (
	// maxRedirectCount bounds the nodes that wait for followRedirects.
	maxRedirectCount = 256
	// redirectInterval is the least time between two queries of a node, unless the first has shown a move.
	redirectInterval = 100 * time.Millisecond
	// For staleMapTimeout after a move, a slot map cannot undo it. Later ones can, because a restore lowers the versions.
	staleMapTimeout = 5 * time.Second
)

// tableHolder passes the slot maps of concurrent queries to one Observer.
type tableHolder struct {
	// mutex also guards the calls of observer.
	mutex    sync.Mutex
	observer Observer
	table    *routing.Table
	moveTime time.Time
}

func (h *tableHolder) adoptTable(table *routing.Table) (hasMoved bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if time.Since(h.moveTime) < staleMapTimeout {
		table = table.KeepNewerOwners(h.table)
	}
	if hasMoved = !table.HasSameRanges(h.table); hasMoved {
		h.moveTime = time.Now()
	}
	h.table = table
	h.observer.AdoptTable(table)
	return hasMoved
}

// RequestSlotMap implements routing.Options.RequestSlotMap. Unlike RequestRefresh, it waits for no RefreshInterval.
func (t *Tracker) RequestSlotMap(address string) {
	if _, isRequested := t.requestedAddresses.LoadOrStore(address, true); isRequested {
		return
	}
	select {
	case t.redirects <- address:
	default:
		t.requestedAddresses.Delete(address)
	}
}

// followRedirects serves RequestSlotMap until ctx is done.
func (t *Tracker) followRedirects(ctx context.Context, holder *tableHolder) {
	var queries sync.WaitGroup
	defer queries.Wait()
	for {
		select {
		case <-ctx.Done():
			return
		case address := <-t.redirects:
			queries.Go(func() {
				defer t.requestedAddresses.Delete(address)
				table, err := QueryFirstNode(ctx, t, []string{address}, fetchTable)
				if err != nil {
					t.RequestRefresh()
				}
				if err != nil || !holder.adoptTable(table) {
					clock.SleepUntilDone(ctx, redirectInterval)
				}
			})
		}
	}
}
