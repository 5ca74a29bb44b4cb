package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// stalledApplyNetwork reports one applied index in every response.
type stalledApplyNetwork struct {
	Network
	applied indexedHash
}

func (n stalledApplyNetwork) Send(message *raft.Message) {
	if message.Type == raft.MessageAppendResponse {
		message.AppendResponse.Applied, message.AppendResponse.StateHash = n.applied.index, n.applied.hash
	}
	n.Network.Send(message)
}

func TestHandoverWaitsUntilItsTargetHasAppliedItsLog(t *testing.T) {
	t.Parallel()
	shard := startTestNodes(t, 3)
	runShard(shard, 30*time.Second)
	leader, target := shard[0], shard[2]
	network := target.options.Network
	target.options.Network = stalledApplyNetwork{network, target.getCurrentHash()}
	writeValues(t, shard, testKeyCount/2)
	require.NoError(t, leader.TransferLeadership(target.id))
	runShard(shard, 4*time.Second)
	require.True(t, leader.IsLeader())
	target.options.Network = network
	runShard(shard, 3*time.Second)
	require.True(t, target.IsLeader())
}
