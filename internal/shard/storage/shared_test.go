package storage

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

func TestSharedLogKeepsWritesThroughCrashesAtAnyOperation(t *testing.T) {
	for seed := range uint64(40) {
		m := newTestMachine(t, seed, 3)
		for range 300 {
			n := m.nodes[m.random.IntN(len(m.nodes))]
			var err error
			switch m.random.IntN(24) {
			case 0:
				n.memory.StopAtOperation(1 + m.random.IntN(12))
			case 1:
				m.memory.StopAtOperation(1 + m.random.IntN(40))
			case 2:
				m.memory.FailNextSync(syscall.EIO)
			case 3:
				n.executor.steps = append(n.executor.steps, n.store.AbandonSharedRecord)
			case 4, 5:
				n.executor.steps = append(n.executor.steps, n.store.AdvanceCheckpoint)
			case 6:
				err = n.runRandomWrite()
			case 7:
				m.cutPowerDuringWrite(n)
			default:
				err = n.appendInTerm(1+m.random.IntN(3000), 5)
			}
			if err != nil || n.memory.IsStopped() {
				n.memory.Crash()
				n.restartAttached()
			}
		}
	}
}

// cutPowerDuringWrite tears a batch of the shared log.
func (m *testMachine) cutPowerDuringWrite(writing *sharingNode) {
	id := writing.options.Identity.Node + 100
	require.NoError(m, m.log.AddRecord(id, appendSharedRecord(nil, &sharedRecord{node: id, entries: writing.makeWrite(1, 5000).Entries})))
	m.memory.StopAtOperation(2)
	m.log.WriteRecords(func(error) {})
	m.executor.runUntilIdle()
	m.memory.Crash()
	for _, n := range m.nodes {
		n.memory.Crash()
		require.NoError(m, n.restartIntact())
	}
	m.restartWriter()
}

func TestLossOfSharedLogAffectsExactlyTheRelyingNodes(t *testing.T) {
	flipBit := func(sectorIndex int) func(*testMachine, vfs.Image) {
		return func(m *testMachine, _ vfs.Image) {
			log := &m.log.store.log
			m.memory.FlipBit(sharedDirectory, log.getActive().getName(), 8*(int(log.offset)-vfs.BlockSize+sectorIndex*vfs.SectorSize+100))
		}
	}
	restoreCopy := func(options vfs.CopyOptions) func(*testMachine, vfs.Image) {
		return func(m *testMachine, image vfs.Image) { m.memory.RestoreCopy(sharedDirectory, image, options) }
	}
	for name, damage := range map[string]func(*testMachine, vfs.Image){
		"wiped": func(m *testMachine, _ vfs.Image) { m.memory.Wipe(sharedDirectory) },
		"last segment removed": func(m *testMachine, _ vfs.Image) {
			m.memory.RemoveFile(sharedDirectory, m.log.store.log.getActive().getName())
		},
		"first sector of the last batch": flipBit(0),
		"last sector of the last batch":  flipBit(1),
		"replaced by a copy":             restoreCopy(vfs.CopyOptions{}),
		"overwritten by a copy":          restoreCopy(vfs.CopyOptions{IsInPlace: true, PreservesTimes: true}),
	} {
		t.Run(name, func(t *testing.T) {
			for _, isWriterFirst := range []bool{false, true} {
				m := newTestMachine(t, 1, 3)
				relying, idle, stopped := m.nodes[0], m.nodes[1], m.nodes[2]
				for _, n := range m.nodes {
					n.appendShared(2)
				}
				for range relianceIntervalCount {
					idle.store.AdvanceCheckpoint()
				}
				stopped.store.LeaveSharedLog()
				idle.stopNode()
				stopped.stopNode()
				image := m.memory.CaptureImage(sharedDirectory)
				relying.appendShared(1)
				relying.stopNode()
				if damage(m, image); isWriterFirst {
					m.startWriter()
				}
				relying.restartRecovering("shared log")
				require.False(t, relying.store.IsRestoredCopy())
				require.NoError(t, idle.restartIntact())
				require.NoError(t, stopped.restartIntact())
			}
		})
	}
}

func TestRolledBackSharedLogIsDetectedAlsoAfterItHasGrownAgain(t *testing.T) {
	for _, writeCount := range []int{2, 20, 200} {
		m := newTestMachine(t, 1, 2)
		relying, other := m.nodes[0], m.nodes[1]
		relying.appendShared(1)
		image := m.memory.CaptureImage(sharedDirectory)
		relying.appendShared(5)
		relying.store.AdvanceCheckpoint()
		relying.appendShared(2)
		relying.stopNode()
		m.memory.RollBack(sharedDirectory, image)
		m.startWriter()
		other.store.DetachSharedLog()
		other.attachLog()
		other.executor.runUntilIdle()
		other.appendShared(writeCount)
		relying.restartRecovering("lacks the synced")
	}
}

func TestOldDirectoryBesideCurrentSharedLogIsDetected(t *testing.T) {
	for expectedCause, restore := range map[string]func(*vfs.Memory, vfs.Image){
		"is an old one": func(memory *vfs.Memory, image vfs.Image) { memory.RollBack(testDirectory, image) },
		"restored copy": func(memory *vfs.Memory, image vfs.Image) { memory.RestoreCopy(testDirectory, image, vfs.CopyOptions{}) },
	} {
		n := newTestMachine(t, 1, 1).nodes[0]
		n.appendShared(2)
		image := n.memory.CaptureImage(testDirectory)
		n.compactSharedLog()
		n.stopNode()
		restore(n.memory, image)
		n.restartRecovering(expectedCause)
	}
}

func TestCopyOfCrashedMachineKeepsAllEntries(t *testing.T) {
	m := newTestMachine(t, 1, 1)
	n := m.nodes[0]
	n.appendShared(3)
	n.stopNode()
	n.memory.RestoreCopy(testDirectory, n.memory.CaptureImage(testDirectory), vfs.CopyOptions{})
	m.memory.RestoreCopy(sharedDirectory, m.memory.CaptureImage(sharedDirectory), vfs.CopyOptions{})
	m.startWriter()
	expected := n.acknowledged.Entries
	require.Equal(t, expected, n.restartRecovering("restored copy").Entries)
}

func TestStoppedNodeKeepsItsRecordsInBoundedSpace(t *testing.T) {
	m := newTestMachine(t, 1, 2)
	stopped, running := m.nodes[0], m.nodes[1]
	stopped.appendShared(5)
	stopped.stopNode()
	m.nodes = m.nodes[1:]
	for range 5 {
		running.compactSharedLog()
		require.Less(t, m.memory.GetUsedSize(), 4*compactionSegmentCount*m.options.SegmentSize)
		m.restartWriter()
		running.executor.runUntilIdle()
	}
	require.NoError(t, stopped.restartIntact())
}

func TestRunningWriterLooksLikeNoDamage(t *testing.T) {
	for seed := range uint64(60) {
		m := newTestMachine(t, seed, 2)
		restarting, running := m.nodes[0], m.nodes[1]
		restarting.appendShared(1 + m.random.IntN(20))
		m.beforeRead = func() {
			switch choice := m.random.IntN(200); {
			case choice == 0:
				running.compactSharedLog()
			case choice < 20:
				running.appendShared(1 + choice%3)
			}
		}
		restarting.restartAttached()
	}
}

func TestCheckpointOfRestartKeepsRepeatedRecoveryRequest(t *testing.T) {
	n := newTestMachine(t, 1, 1).nodes[0]
	n.options.FollowsForcedRecovery = true
	n.restartAttached()
	n.appendShared(2)
	for _, n.options.ForceRecovery = range []bool{true, false} {
		n.restartAttached()
		require.True(t, n.store.IsRecoveryRequestRepeated())
	}
}

func TestSharedLogHoldsOneReplicaOfAShard(t *testing.T) {
	m := newTestMachine(t, 1, 1)
	members := []raft.NodeID{1, 2}
	require.NoError(t, m.log.AdmitNode(1, members))
	require.ErrorIs(t, m.log.AdmitNode(1, members), ErrSharedLogInUse)
	require.ErrorIs(t, m.log.AdmitNode(2, members), ErrSharedLogInUse)
	require.NoError(t, m.log.AdmitNode(3, []raft.NodeID{3, 4}))

	m.nodes[0].appendShared(1)
	m.restartWriter()
	require.ErrorIs(t, m.log.AdmitNode(2, members), ErrSharedLogInUse, "node 1 has records")
	m.nodes[0].executor.runUntilIdle()
	require.NoError(t, m.log.AdmitNode(2, members), "node 1 has released its records")
}

func TestSharedLogRefusesDamagedAndForeignRecords(t *testing.T) {
	log, record := newTestMachine(t, 1, 0).log, AppendReleaseRecord(nil, 1, 5)
	require.ErrorContains(t, log.AddRecord(2, record), "from node 1, expected node 2")
	record[1] ^= 1
	require.ErrorContains(t, log.AddRecord(1, record), "checksum")
	require.Error(t, log.AddRecord(1, nil))
	require.Zero(t, log.CountQueuedRecords())
}

func TestRecordDamagedInWritersMemoryIsNotCompleted(t *testing.T) {
	m := newTestMachine(t, 1, 0)
	previousID := m.log.GetID()
	require.NoError(t, m.log.AddRecord(1, AppendReleaseRecord(nil, 1, 5)))
	m.log.queued[0].Data[1] ^= 1
	var err error
	m.log.WriteRecords(func(result error) { err = result })
	m.executor.runUntilIdle()
	require.ErrorContains(t, err, "checksum")
	m.memory.Kill()
	_, err = OpenSharedLog(m.options)
	require.ErrorContains(t, err, "checksum")
	m.startWriter()
	require.NotEqual(t, previousID, m.log.GetID())
}
