package admission

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var firstHost, secondHost = netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2")

type testScheduler struct {
	*HandshakeScheduler[int]
	now            time.Time
	lastConnection int
}

func (s *testScheduler) queueConnections(address netip.Addr, count int) {
	for range count {
		s.lastConnection++
		s.AddIdleConnection(s.lastConnection, address)
		s.QueueHandshake(s.lastConnection, address)
	}
}

// computeHandshakes starts all that the scheduler allows, and completes their first replies at once.
func (s *testScheduler) computeHandshakes() (started, evicted []int, retryDelay time.Duration) {
	for {
		start, retryDelay, found := s.StartHandshake(s.now)
		if !found {
			return started, evicted, retryDelay
		}
		s.FinishComputation(start.Connection, s.now)
		if started = append(started, start.Connection); start.HasEvicted {
			evicted = append(evicted, start.Evicted)
		}
	}
}

func TestSourcesAlternateAndStartNewestFirst(t *testing.T) {
	s := testScheduler{HandshakeScheduler: NewHandshakeScheduler[int](10)}
	s.queueConnections(firstHost, 4)
	s.queueConnections(secondHost, 2)
	actual, _, _ := s.computeHandshakes()
	require.Equal(t, []int{4, 6, 3, 5, 2, 1}, actual)
}

func TestStartedHandshakeIsEvictedOnlyAfterEvictionDelay(t *testing.T) {
	s := testScheduler{HandshakeScheduler: NewHandshakeScheduler[int](3)}
	s.queueConnections(firstHost, 1)
	s.queueConnections(secondHost, 3)
	started, evicted, retryDelay := s.computeHandshakes()
	require.Equal(t, []any{[]int{1, 4, 3}, []int(nil), EvictionDelay}, []any{started, evicted, retryDelay})

	s.now = s.now.Add(retryDelay)
	s.FinishComputation(4, s.now) // Further input does not postpone the eviction.
	started, evicted, _ = s.computeHandshakes()
	require.Equal(t, [][]int{{2}, {4}}, [][]int{started, evicted})
	for connection := range 5 {
		s.RemoveConnection(connection)
	}
	require.Zero(t, s.CountConnections()+len(s.computing)+len(s.evictionTimes))
}

func TestEvictUnstartedKeepsOtherSourcesAndStartedHandshakes(t *testing.T) {
	s := testScheduler{HandshakeScheduler: NewHandshakeScheduler[int](1)}
	s.queueConnections(secondHost, 3)
	s.computeHandshakes()
	s.AddIdleConnection(4, firstHost)
	var actual []int
	for evicted, hasEvicted := s.EvictUnstarted(); hasEvicted; evicted, hasEvicted = s.EvictUnstarted() {
		actual = append(actual, evicted)
	}
	require.Equal(t, []int{1, 4, 2}, actual)
}

// In each step of this model the server computes one handshake. A client authenticates replyStepCount
// steps later, unless its timeout has expired, and then it reconnects at once.
func TestRetryingClientsWasteNoComputation(t *testing.T) {
	const clientCount, timeoutStepCount, replyStepCount, stepDuration = 10_000, 1000, 100, 300 * time.Microsecond
	s := testScheduler{HandshakeScheduler: NewHandshakeScheduler[int](1024)}
	timeouts, replies, isPending := map[int][]int{}, map[int]int{}, map[int]bool{}
	connectClient := func(step int) {
		s.queueConnections(firstHost, 1)
		isPending[s.lastConnection] = true
		timeouts[step+timeoutStepCount] = append(timeouts[step+timeoutStepCount], s.lastConnection)
	}
	removeClient := func(connection int) (wasPending bool) {
		wasPending = isPending[connection]
		delete(isPending, connection)
		s.RemoveConnection(connection)
		return wasPending
	}
	var computations []int
	for step := range clientCount + 2*replyStepCount {
		s.now = s.now.Add(stepDuration)
		for count := 0; step < timeoutStepCount && count < clientCount/timeoutStepCount; count++ {
			connectClient(step)
		}
		removeClient(replies[step])
		for _, connection := range timeouts[step] {
			if removeClient(connection) {
				connectClient(step)
			}
		}
		for start, _, found := s.StartHandshake(s.now); found; start, _, found = s.StartHandshake(s.now) {
			require.False(t, start.HasEvicted)
			computations = append(computations, start.Connection)
		}
		if len(computations) > 0 {
			s.FinishComputation(computations[0], s.now)
			replies[step+replyStepCount], computations = computations[0], computations[1:]
		}
	}
	require.Zero(t, len(isPending))
}
