package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// supervisedShard restarts each process that fails.
type supervisedShard struct {
	nodes    []*testNode
	failures map[raft.NodeID][]error
}

// startSupervisedShard returns a shard that holds the key "0".
func startSupervisedShard(t *testing.T, nodeCount int) *supervisedShard {
	s := &supervisedShard{nodes: startTestNodes(t, nodeCount), failures: map[raft.NodeID][]error{}}
	s.runFor(2 * time.Second)
	require.NoError(t, s.nodes[0].proposeValue())
	s.runFor(time.Second)
	return s
}

func (s *supervisedShard) runFor(duration time.Duration) {
	for range duration / time.Millisecond {
		var failed []*testNode
		for _, n := range s.nodes {
			n.options.OnFatal = func(err error) { failed, s.failures[n.id] = append(failed, n), append(s.failures[n.id], err) }
		}
		runShard(s.nodes, time.Millisecond)
		for _, n := range failed {
			killAndRestart(n)
		}
	}
}

func killAndRestart(n *testNode) {
	n.Close()
	n.memory.Kill()
	// The count is also the seed, which must differ between starts.
	n.writeCount++
	n.startProcess()
}

// requireRepaired expects one exit of failed, none of the others, and equal states.
func (s *supervisedShard) requireRepaired(failed *testNode, keyCount int) {
	s.runFor(5 * time.Second)
	require.Len(failed.t, s.failures, 1)
	require.Len(failed.t, s.failures[failed.id], 1)
	for _, n := range s.nodes {
		status := n.GetStatus()
		require.False(n.t, status.IsRecovering)
		require.Equal(n.t, keyCount, status.KeyCount)
		require.Equal(n.t, s.nodes[0].state.GetHash(), status.StateHash)
	}
}

// receiveUnverifiedEntry delivers the leader's next entry without its checksum, after a call of damage.
func (s *supervisedShard) receiveUnverifiedEntry(follower *testNode, damage func(*raft.Message)) {
	follower.iterationDuration = time.Hour
	require.NoError(follower.t, s.nodes[0].proposeValue())
	s.runFor(200 * time.Millisecond)
	for _, encoded := range follower.inbox {
		message, err := new(raft.MessageDecoder).DecodeMessage(encoded)
		require.NoError(follower.t, err)
		damage(message)
		for index := range message.Entries {
			message.Entries[index].Checksum = 0
		}
		follower.ReceiveMessage(message)
	}
	follower.inbox, follower.iterationDuration = nil, 0
}

func TestFollowerWithAnUndetectedDamagedEntryRebuildsItself(t *testing.T) {
	// The command follows its size, which takes 3 bytes.
	for name, offset := range map[string]int{"undecodable": 2, "wrong value": testValueSize / 2} {
		t.Run(name, func(t *testing.T) {
			s := startSupervisedShard(t, 3)
			s.receiveUnverifiedEntry(s.nodes[2], func(message *raft.Message) {
				// The follower stores the entry before it learns of the commit.
				if message.Type == raft.MessageAppend {
					message.Append.Commit = 0
				}
				if len(message.Entries) > 0 {
					message.Entries[0].Data[offset] ^= 0x40
				}
			})
			s.requireRepaired(s.nodes[2], 2)
		})
	}
}

func TestEntryDamagedBeforeApplyIsReloadedFromDisk(t *testing.T) {
	s := startSupervisedShard(t, 3)
	follower := s.nodes[2]
	directoryID := follower.GetStatus().DirectoryID
	follower.iterationDuration = time.Hour
	require.NoError(t, s.nodes[0].proposeValue())
	s.runFor(time.Second)
	s.receiveUnverifiedEntry(follower, func(*raft.Message) {})
	follower.core.GetCommitted().Data[testValueSize/2] ^= 1
	s.requireRepaired(follower, 3)
	require.Equal(t, directoryID, follower.GetStatus().DirectoryID)
}

func TestValueDamagedInMemoryNeverReachesASnapshot(t *testing.T) {
	s := startSupervisedShard(t, 1)
	n := s.nodes[0]
	value, _ := n.state.GetValue([]byte("0"))
	value[0] ^= 1
	n.RequestSnapshot(n.GetStatus().AppliedIndex)
	s.requireRepaired(n, 1)
	value, _ = n.state.GetValue([]byte("0"))
	require.Equal(t, make([]byte, testValueSize), value)
}

func TestNodeWithAnInvalidStoredSnapshotRebuildsItself(t *testing.T) {
	s := startSupervisedShard(t, 3)
	follower := s.nodes[2]
	source, metadata := follower.state.BeginSnapshot(), follower.core.DescribeApplied()
	var chunk []byte
	for isLast := false; !isLast; {
		chunk, isLast = source.AppendChunk(chunk)
	}
	source.Close()
	chunk[testValueSize/2] ^= 1
	require.NoError(t, new(snapshotFile).writeChunk(follower.options.Store, metadata, chunk, true))
	follower.core.AdoptSnapshot(metadata)
	s.runFor(time.Second)
	killAndRestart(follower)
	s.requireRepaired(follower, 1)
}

func TestUndecodableEntryOnEveryNodeKeepsTheEarlierData(t *testing.T) {
	s := startSupervisedShard(t, 3)
	_, err := s.nodes[0].core.ProposeEntry(s.nodes[0].Now(), []byte{0x7f})
	require.NoError(t, err)
	s.runFor(30 * time.Second)
	for _, n := range s.nodes {
		require.LessOrEqual(t, len(s.failures[n.id]), 1)
		require.Equal(t, 1, n.GetStatus().KeyCount)
		require.False(t, n.CheckLease())
	}
}

func TestFollowerIsComparedWhileItLagsByHundredsOfEntries(t *testing.T) {
	const lagEntryCount = 400
	s := startSupervisedShard(t, 3)
	leader, follower := s.nodes[0], s.nodes[2]
	var delayed [][][]byte
	for step := 0; len(s.failures) == 0; step++ {
		require.Less(t, step, 5*lagEntryCount)
		if step == 2*lagEntryCount {
			require.NoError(t, follower.state.ApplyCommand(kv.AppendCommand(nil, &kv.Command{Op: kv.OpDel, Keys: [][]byte{[]byte("0")}}), new(kv.Result)))
		}
		_, err := leader.core.ProposeEntry(leader.Now(), nil)
		require.NoError(t, err)
		follower.iterationDuration = time.Hour
		s.runFor(time.Millisecond)
		delayed, follower.inbox = append(delayed, follower.inbox), nil
		if step >= lagEntryCount {
			follower.inbox = delayed[step-lagEntryCount]
			follower.runIteration()
		}
	}
	follower.iterationDuration = 0
	killAndRestart(follower)
	s.requireRepaired(follower, 1)
}

// A new leader needs the hash of a follower that has applied the earlier terms.
func TestSlowFollowerWithABacklogDoesNotDelayANewLeader(t *testing.T) {
	const backlogEntryCount, maxIterationCount = 200, 50
	shard := startSupervisedShard(t, 3).nodes
	leader, successor, slow := shard[0], shard[1], shard[2]
	slow.iterationDuration = 100 * time.Millisecond
	command := kv.AppendCommand(nil, &kv.Command{Op: kv.OpSet, Keys: [][]byte{[]byte("0")}, Values: [][]byte{make([]byte, testValueSize)}})
	for range backlogEntryCount {
		_, err := leader.core.ProposeEntry(leader.Now(), wire.AppendBytes(nil, command))
		require.NoError(t, err)
	}
	runShard(shard, time.Second)
	require.NoError(t, leader.TransferLeadership(successor.id))
	for start := leader.time; leader.core.IsLeader(); {
		require.Less(t, leader.time.Sub(start), time.Second)
		runShard(shard, time.Millisecond)
	}
	leader.iterationDuration = time.Hour
	// As after a restart, the successor knows no agreed hash.
	runShard(shard, 2*time.Millisecond)
	successor.hashes.confirmed = indexedHash{}
	require.Greater(t, slow.core.GetUnappliedSize(), 2*maxIterationCount*applyStepSize)
	runShard(shard, maxIterationCount*slow.iterationDuration)
	require.True(t, successor.CheckLease())
}
