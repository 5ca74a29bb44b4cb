package clients

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// refusingNode approves the debits of the key "a", and records the request IDs of the others.
type refusingNode struct {
	mutex      sync.Mutex
	requestIDs map[string]bool
}

func (n *refusingNode) executeCommand(_ context.Context, command []string) (any, error) {
	if command[1] == "a" {
		return []any{int64(1), int64(90)}, nil
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.requestIDs[command[3]] = true
	return nil, errors.New("TRYAGAIN no leader")
}

func (n *refusingNode) countRequests() int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return len(n.requestIDs)
}

func (*refusingNode) closeClient() {}

func TestRetryingDebitsAreBoundedForEachShard(t *testing.T) {
	node := &refusingNode{requestIDs: map[string]bool{}}
	s := newStore(nil, library{connectNode: func(*nodeDialer) (nodeClient, error) { return node, nil }, isErrorReply: func(error) bool { return true }})
	defer s.Close()
	s.slotMap.Store(&slotMap{shards: []shard{{0, slotCount/2 - 1, []string{"node:1"}}, {slotCount / 2, slotCount - 1, []string{"node:2"}}}})
	s.getDebitQueue("b").activeCount, s.getDebitQueue("b").progressTime = 1, time.Now().Add(time.Hour) // never stalled
	for index := range 2 * maxActiveDebitCount {
		go func() { _, _ = s.Debit(t.Context(), "b", 1, fmt.Sprint(index)) }()
	}
	require.Eventually(t, func() bool { return node.countRequests() > 0 }, time.Minute, time.Millisecond)
	s.getDebitQueue("b").endDebit(false)
	require.Eventually(t, func() bool { return node.countRequests() >= maxActiveDebitCount }, time.Minute, 100*time.Millisecond)
	_, err := s.Debit(t.Context(), "a", 1, "other shard")
	require.NoError(t, err)
	require.Equal(t, maxActiveDebitCount, node.countRequests())
}
