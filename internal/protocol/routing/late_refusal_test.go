package routing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWritesThatAreRefusedAfterASilenceAreResent(t *testing.T) {
	s := newFakeShard(t, DefaultRetryTimeout)
	s.submitRequest(PlainWrite)
	s.advanceClock(time.Second)
	s.pauseNode(s.leader, 2*SuspicionTimeout)
	s.leader = s.nodes[1]
	s.pauseNode(s.leader, 3*SuspicionTimeout)
	writes := []*fakeRequest{s.submitRequest(PlainWrite), s.submitRequest(PlainWrite)}
	s.advanceClock(time.Second)
	for _, write := range writes {
		require.Same(t, s.leader, write.answeringNode)
	}
}
