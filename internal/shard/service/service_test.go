package service

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/grant"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

const testFileSize = 8 * vfs.BlockSize

// testMachine runs the stores of several shards beside one service, which the simulator's single shard cannot.
type testMachine struct {
	*testing.T
	disk     *vfs.Memory
	log      *storage.SharedLog
	logPath  string
	service  *Service
	isPaused bool
	jobs     []func()
	now      clock.Instant
}

func newTestMachine(t *testing.T, seed uint64) *testMachine {
	m := &testMachine{T: t, disk: vfs.NewMemory(seed)}
	var err error
	m.log, err = storage.CreateSharedLog(storage.SharedLogOptions{FS: m.disk.GetServiceVolume(), ParentDirectory: "service", ID: 77, FileSize: testFileSize})
	require.NoError(t, err)
	m.logPath, m.service = m.log.GetReference().Path, New(Options{Log: m.log, Commits: new(grant.CommitTable), Logger: slog.New(slog.DiscardHandler)})
	return m
}

func (m *testMachine) Run(work func() error, done func(error)) {
	m.jobs = append(m.jobs, func() { done(work()) })
}

func (m *testMachine) WriteDurably(file vfs.File, data []byte, offset int64, done func(error)) {
	m.Run(func() error { return file.WriteDurably(data, offset) }, done)
}

// appendEntries gives each of nodes one entry of size bytes, and runs until all are durable.
func (m *testMachine) appendEntries(size int, nodes ...*testNode) error {
	pendingCount := len(nodes)
	for _, n := range nodes {
		entry := newTestEntry(raft.Index(len(n.acknowledged)+1), bytes.Repeat([]byte{byte(n.id)}, size))
		n.store.AppendWrite(&raft.Write{State: raft.HardState{Term: 1}, Entries: []raft.Entry{entry}}, func(err error) {
			require.NoError(m, err)
			n.acknowledged, pendingCount = append(n.acknowledged, entry), pendingCount-1
		})
	}
	for ; pendingCount > 0 || len(m.jobs) > 0; m.now = m.now.Add(time.Millisecond) {
		if len(m.jobs) > 0 {
			job := m.jobs[0]
			m.jobs = m.jobs[1:]
			job()
		}
		if err := m.runService(); err != nil {
			return err
		}
		for _, n := range nodes {
			n.store.AdvanceGrant(m.now)
		}
	}
	return nil
}

func (m *testMachine) runService() error {
	if m.isPaused {
		return nil
	}
	if m.service.CollectRecords(); !m.service.HasRecords() {
		return nil
	}
	write, err := m.service.BeginBatch()
	if err == nil {
		err = write.File.WriteDurably(write.Data, write.Offset)
	}
	return m.service.FinishBatch(write, err)
}

func newTestEntry(index raft.Index, data []byte) raft.Entry {
	entry := raft.Entry{Index: index, Term: 1, Type: raft.EntryCommands, Data: data}
	entry.EnsureChecksum()
	return entry
}

type testNode struct {
	machine      *testMachine
	id           raft.NodeID
	shard        int
	random       *rand.ChaCha8
	store        *storage.Store
	acknowledged []raft.Entry
	offerCount   int
}

func (m *testMachine) startNode(id raft.NodeID, shard int) *testNode {
	n := &testNode{machine: m, id: id, shard: shard, random: rand.NewChaCha8([32]byte{byte(id)})}
	n.loadContents(n)
	reference := m.log.GetReference()
	reference.Path = path.Join("..", reference.Path)
	n.store.AttachService(reference)
	return n
}

func (n *testNode) getDirectory() string { return fmt.Sprint("node-", n.id) }

func (n *testNode) loadContents(service storage.Service) storage.Contents {
	m := n.machine
	var err error
	n.store, err = storage.Open(storage.Options{
		FS: m.disk, SharedLogFS: m.disk.GetServiceVolume(), Executor: m, Directory: n.getDirectory(), Random: n.random,
		Identity: storage.Identity{Shard: n.shard, Node: n.id}, SegmentSize: 16 * vfs.BlockSize, Service: service, CheckpointSize: 8000,
	})
	require.NoError(m, err)
	contents, err := n.store.LoadContents(nil)
	require.NoError(m, err)
	return contents
}

func (n *testNode) OfferGrant(terms grant.Terms) ([]byte, error) {
	memory := make([]byte, grant.SegmentSize)
	segment, err := grant.NewSegment(memory)
	n.offerCount++
	n.machine.service.AcceptGrant(terms, segment, n)
	return memory, err
}

func (*testNode) WakeService()       {}
func (*testNode) AllowsGrants() bool { return true }
func (*testNode) IsAlive() bool      { return true }
func (*testNode) WakeNode()          {}
func (*testNode) ReleaseMemory()     {}

// requireIntactRestart loads the directory without a service.
func (n *testNode) requireIntactRestart() {
	contents := n.loadContents(nil)
	require.Empty(n.machine, n.store.GetRecoveryCause())
	require.False(n.machine, n.store.IsRollbackSuspected())
	require.GreaterOrEqual(n.machine, len(contents.Entries), len(n.acknowledged))
	require.Equal(n.machine, n.acknowledged, contents.Entries[:len(n.acknowledged)])
}

func TestAcknowledgedEntriesSurviveAnyInterruptedWrite(t *testing.T) {
	for seed := range uint64(300) {
		m, random := newTestMachine(t, seed), rand.New(rand.NewPCG(seed, 0))
		nodes := []*testNode{m.startNode(1, 0), m.startNode(2, 1), m.startNode(3, 2)}
		require.NoError(t, m.appendEntries(1, nodes...))
		volume := m.disk.GetServiceVolume()
		volume.StopAtOperation(1 + random.IntN(60))
		for err := error(nil); err == nil; {
			err = m.appendEntries(1+random.IntN(2500), nodes[random.IntN(len(nodes)):]...)
		}
		if volume.Kill(); seed%2 == 0 {
			m.disk.Crash()
		}
		m.disk.Kill()
		for _, n := range nodes {
			n.requireIntactRestart()
		}
	}
}

func TestNodesShareEachSync(t *testing.T) {
	m := newTestMachine(t, 1)
	nodes, volume := []*testNode{m.startNode(1, 0), m.startNode(2, 1), m.startNode(3, 2)}, m.disk.GetServiceVolume()
	require.NoError(t, m.appendEntries(1, nodes...))
	ownCount, sharedCount := m.disk.CountOperations(), volume.CountOperations()
	require.NoError(t, m.appendEntries(1, nodes...))
	require.Equal(t, ownCount, m.disk.CountOperations())
	require.Equal(t, sharedCount+2, volume.CountOperations(), "one write and its sync")
}

func TestRecordsOfAnIdleNodeOutlastManyCycles(t *testing.T) {
	m := newTestMachine(t, 1)
	idle, busy := m.startNode(1, 0), m.startNode(2, 1)
	for range 5 {
		require.NoError(t, m.appendEntries(100, idle))
	}
	for range 100 {
		require.NoError(t, m.appendEntries(500, busy))
	}
	m.disk.Crash()
	idle.requireIntactRestart()
}

func TestSecondMemberOfAShardUsesItsOwnLog(t *testing.T) {
	m := newTestMachine(t, 1)
	first, second := m.startNode(1, 0), m.startNode(2, 0)
	for range 3 {
		require.NoError(t, m.appendEntries(1, first, second))
	}
	require.True(t, first.store.NamesGrant())
	require.False(t, second.store.NamesGrant())
	for range 100 {
		m.now = m.now.Add(time.Second)
		require.NoError(t, m.appendEntries(1, second))
	}
	require.Equal(t, 6, second.offerCount, "after 0, 2, 4, 8, 16 and 32 s")
}

func TestPausedServiceCostsOneTimeout(t *testing.T) {
	m := newTestMachine(t, 1)
	n := m.startNode(1, 0)
	for index := range 10 {
		m.isPaused = index >= 3
		require.NoError(t, m.appendEntries(1, n))
	}
	require.Less(t, m.now.Sub(0), 150*time.Millisecond)
	m.disk.Crash()
	m.disk.GetServiceVolume().Wipe(m.logPath)
	n.requireIntactRestart()
}

func TestFailedBatchReleasesNoSharedLogThatARestartNeeds(t *testing.T) {
	for name, beginBatch := range map[string]func(n *testNode){
		"new service": func(n *testNode) { n.store.AttachService(storage.SharedLogReference{ID: 78}) },
		"idle grant":  func(n *testNode) { n.machine.now = n.machine.now.Add(time.Minute) },
		"checkpoint":  func(n *testNode) { n.store.RequestCheckpoint() },
	} {
		t.Run(name, func(t *testing.T) {
			m := newTestMachine(t, 1)
			n := m.startNode(1, 0)
			for range 3 {
				require.NoError(t, m.appendEntries(1, n))
			}
			m.disk.FailAtOperation(1, syscall.ENOSPC)
			beginBatch(n)
			// Later iterations must neither forget the grant nor repeat the batch without end.
			for range 3 {
				for n.store.AdvanceGrant(m.now); len(m.jobs) > 0; m.jobs = m.jobs[1:] {
					m.jobs[0]()
				}
			}
			n.store.AttachService(storage.SharedLogReference{ID: 78})
			require.True(t, n.store.NamesGrant())
			require.True(t, n.store.NamesDetachedLog())
			m.disk.Crash()
			needsLog, err := storage.NeedsSharedLog(m.disk, n.getDirectory(), storage.Identity{Node: n.id})
			require.NoError(t, err)
			require.True(t, needsLog)
			n.requireIntactRestart()
		})
	}
}

func TestDisagreementCausesRecovery(t *testing.T) {
	type images struct{ log, node vfs.Image }
	restoreCopy := func(options vfs.CopyOptions) func(*testMachine, *vfs.Memory, images) {
		return func(m *testMachine, volume *vfs.Memory, old images) {
			m.disk.Reboot()
			volume.RestoreCopy(m.logPath, old.log, options)
		}
	}
	for _, test := range []struct {
		name, expectedCause string
		damage              func(m *testMachine, volume *vfs.Memory, old images)
	}{
		{"missing", "does not exist", func(m *testMachine, volume *vfs.Memory, _ images) { volume.Wipe(m.logPath) }},
		{"rolled back", "lacks the synced batch", func(m *testMachine, volume *vfs.Memory, old images) { volume.RollBack(m.logPath, old.log) }},
		{"copied", "other inode numbers", restoreCopy(vfs.CopyOptions{})},
		{"overwritten", "lacks the synced batch", restoreCopy(vfs.CopyOptions{IsInPlace: true})},
		{"overwritten with times and label", "change time", restoreCopy(vfs.CopyOptions{IsInPlace: true, PreservesTimes: true})},
		{"truncated", "sizes", func(m *testMachine, volume *vfs.Memory, _ images) {
			m.disk.Reboot()
			volume.TruncateFile(m.logPath, "records-1", 3*vfs.BlockSize)
		}},
		{"flipped bit in the last batch", "checksum mismatch", func(m *testMachine, volume *vfs.Memory, _ images) {
			m.disk.Reboot()
			volume.FlipBit(m.logPath, "records-1", 8*(4*vfs.BlockSize+40))
		}},
		{"lost write", "is incomplete", func(m *testMachine, volume *vfs.Memory, _ images) {
			m.disk.Reboot()
			clear(volume.GetContents(m.logPath, "records-1")[3*vfs.BlockSize:][:vfs.BlockSize])
		}},
		{"directory behind the log", "names batch", func(m *testMachine, _ *vfs.Memory, old images) {
			m.disk.Reboot()
			m.disk.RollBack("node-1", old.node)
		}},
		{"overwritten without a label", "", func(m *testMachine, volume *vfs.Memory, old images) {
			volume.RollBack(m.logPath, old.log)
			restoreCopy(vfs.CopyOptions{IsInPlace: true})(m, volume, old)
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			m := newTestMachine(t, 1)
			n, volume := m.startNode(1, 0), m.disk.GetServiceVolume()
			require.NoError(t, errors.Join(m.appendEntries(1, n), m.appendEntries(1, n)))
			old := images{volume.CaptureImage(m.logPath), m.disk.CaptureImage(n.getDirectory())}
			// The large entry closes the grant, and the next opens another.
			for _, size := range []int{grant.MaxRecordSize, 1, 1, 1} {
				volume.AdvanceClock(time.Second)
				require.NoError(t, m.appendEntries(size, n))
			}
			m.disk.Kill()
			test.damage(m, volume, old)
			contents := n.loadContents(nil)
			require.Equal(t, test.expectedCause != "", contents.State.IsRecovering)
			require.Equal(t, test.expectedCause == "", n.store.IsRollbackSuspected())
			require.Contains(t, n.store.GetRecoveryCause(), test.expectedCause)
		})
	}
}

func TestCopiedMachineKeepsEveryEntry(t *testing.T) {
	m := newTestMachine(t, 1)
	n, volume := m.startNode(1, 0), m.disk.GetServiceVolume()
	for range 20 {
		require.NoError(t, m.appendEntries(1, n))
	}
	m.disk.Reboot()
	volume.RestoreCopy(m.logPath, volume.CaptureImage(m.logPath), vfs.CopyOptions{PreservesTimes: true})
	m.disk.RestoreCopy(n.getDirectory(), m.disk.CaptureImage(n.getDirectory()), vfs.CopyOptions{})
	contents := n.loadContents(nil)
	require.True(t, contents.State.IsRecovering)
	require.Equal(t, n.acknowledged, contents.Entries)
}
