package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// lastChunkExecutor withholds the jobs that run once the last chunk of a snapshot has arrived. Log writes bypass it.
type lastChunkExecutor struct {
	*testNode
	isHolding bool
	heldJobs  []func()
}

func (e *lastChunkExecutor) Run(work func() error, done func(error)) {
	if task := e.receiver.current; e.isHolding && task != nil && includesLastChunk(task.listNextChunks(chunksPerJob*e.options.SnapshotChunkSize)) {
		e.heldJobs = append(e.heldJobs, func() { e.testNode.Run(work, done) })
		return
	}
	e.testNode.Run(work, done)
}

func TestTakeoverCompletesSnapshotWhoseLastStepOutlastsElectionTimeout(t *testing.T) {
	for stepDuration, expectsElection := range map[time.Duration]bool{25 * time.Second: false, time.Minute: true} {
		shard, leader := startShardWithLeader(t)
		follower, cutID := shard[2], shard[2].id
		network := sendFunction(func(message *raft.Message) {
			if message.To != cutID {
				leader.Send(message)
			}
		})
		leader.options.Network = network
		offerWrites(leader, leader, 12*time.Second)
		runShard(shard, time.Second)
		executor := &lastChunkExecutor{testNode: follower, isHolding: true}
		follower.options.Executor, cutID, shard = executor, shard[1].id, []*testNode{leader, follower}
		leader.core.ReleaseLeadership(leader.id, raft.EventReleaseOnHigherTerm)
		runShard(shard, 2*time.Second)
		require.Len(t, executor.heldJobs, 1)
		term, snapshotIndex := leader.GetStatus().Term, follower.receiver.current.metadata.Index

		runShard(shard, stepDuration)
		require.Len(t, executor.heldJobs, 1, "the snapshot was sent again")
		executor.isHolding = false
		executor.heldJobs[0]()
		runShard(shard, 5*time.Millisecond)
		require.GreaterOrEqual(t, follower.GetStatus().AppliedIndex, snapshotIndex)
		runShard(shard, 3*time.Second)
		require.Positive(t, leader.GetStatus().LeaseRemaining)
		require.Equal(t, expectsElection, leader.GetStatus().Term > term)
	}
}

// A delayed append can bring a follower past the snapshot that it is receiving, and the leader then ends the transfer.
func TestFollowerDropsATransferThatItsLogHasOvertaken(t *testing.T) {
	shard, leader := startShardWithLeader(t)
	follower := shard[2]
	leader.options.Network = sendFunction(func(message *raft.Message) {
		if message.To != follower.id {
			leader.Send(message)
		}
	})
	writeValues(t, shard, 1)
	metadata := leader.core.DescribeApplied()
	follower.ReceiveMessage(&raft.Message{
		Type: raft.MessageSnapshot, From: leader.id, To: follower.id, Term: metadata.Term, History: leader.GetHistory(),
		Snapshot: &raft.SnapshotChunk{TransferNumber: 1, Metadata: metadata},
	})
	runShard(shard, 100*time.Millisecond)
	require.NotNil(t, follower.receiver.current)

	leader.options.Network = leader
	runShard(shard, time.Second)
	require.Equal(t, metadata.Index, follower.GetStatus().AppliedIndex)
	follower.RequestSnapshot(metadata.Index)
	runShard(shard, time.Second)
	require.Equal(t, metadata.Index, follower.GetStatus().SnapshotIndex)
	require.Nil(t, follower.receiver.current)
}
