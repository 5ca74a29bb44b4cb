package schedule

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

type testClock struct{ now clock.Instant }

func (c *testClock) Now() clock.Reading { return clock.Reading{Raw: c.now} }

func newTestHost() (*Host, *testClock) {
	source := &testClock{now: clock.Instant(time.Hour)}
	return &Host{Table: new(Table), Clock: source}, source
}

func TestWorkRunsByPriorityAndThenByArrival(t *testing.T) {
	host, source := newTestHost()
	priorities := []uint32{9, 5, 1, 5, 3}
	tickets := make([]Ticket, len(priorities))
	submit := func(index int) Decision {
		source.now++
		return tickets[index].Submit(host, Request{Priority: priorities[index], Concurrency: 1})
	}
	pending := map[int]bool{0: true, 1: true, 2: true, 3: true, 4: true}
	for _, expected := range []int{0, 2, 4, 1, 3} {
		for index := range tickets {
			if pending[index] {
				require.Equal(t, index == expected, submit(index) == Admitted, "ticket %d in the turn of %d", index, expected)
			}
		}
		tickets[expected].Release()
		delete(pending, expected)
	}
}

func TestMemoryThatRunningWorkHasYetToAllocateIsNotAvailable(t *testing.T) {
	host, _ := newTestHost()
	var first, second, disk Ticket
	request := Request{Concurrency: 9, MemorySize: 60, AvailableSize: 100}
	require.Equal(t, Admitted, first.Submit(host, request))
	require.Equal(t, Queued, second.Submit(host, request))
	require.Equal(t, Admitted, disk.Submit(host, Request{Resource: ResourceDisk, Concurrency: 1}))
	require.Equal(t, Admitted, first.Submit(host, Request{MemorySize: 40}), "admission is final")
	require.Equal(t, Admitted, second.Submit(host, request))
}

func TestWorkThatCannotFitDelaysNoOther(t *testing.T) {
	host, _ := newTestHost()
	var large, small Ticket
	require.Equal(t, TooLarge, large.Submit(host, Request{Priority: 1, Concurrency: 1, MemorySize: 101, AvailableSize: 100}))
	require.Equal(t, Admitted, small.Submit(host, Request{Priority: 2, Concurrency: 1, MemorySize: 100, AvailableSize: 100}))
}

func TestPausedNodeLosesItsRowAndThenTakesAnother(t *testing.T) {
	host, source := newTestHost()
	var paused, other, third Ticket
	request := Request{Concurrency: 1}
	require.Equal(t, Admitted, paused.Submit(host, request))
	source.now = source.now.Add(rowLifetime)
	require.Equal(t, Admitted, other.Submit(host, request))
	require.Equal(t, Admitted, paused.Submit(host, request))
	paused.Release()
	require.Equal(t, Queued, third.Submit(host, request), "the release has freed the row of another ticket")
}

func TestConcurrentDecisionsRespectTheLimit(t *testing.T) {
	const concurrency = 2
	host, _ := newTestHost()
	var runningCount atomic.Int32
	var group sync.WaitGroup
	for worker := range uint32(6) {
		group.Go(func() {
			for round := range uint32(50) {
				var ticket Ticket
				for ticket.Submit(host, Request{Priority: (worker + round) % 3, Concurrency: concurrency}) != Admitted {
					runtime.Gosched()
				}
				if count := runningCount.Add(1); count > concurrency {
					t.Errorf("%d tickets are admitted, expected at most %d", count, concurrency)
				}
				runtime.Gosched()
				runningCount.Add(-1)
				ticket.Release()
			}
		})
	}
	group.Wait()
}
