package storage

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

const sharedDirectory = "shared"

// testMachine runs a SharedLog for sharingNodes.
type testMachine struct {
	testing.TB
	random   *rand.Rand
	memory   *vfs.Memory
	executor *queueExecutor
	options  Options
	log      *SharedLog
	nodes    []*sharingNode
	// beforeRead, if not nil, runs before each read of a node from the shared log.
	beforeRead func()
}

// sharingNode is its own SharedLink and vfs.FS.
type sharingNode struct {
	*testNode
	vfs.FS
	machine *testMachine
}

func newTestMachine(t testing.TB, seed uint64, nodeCount int) *testMachine {
	m := &testMachine{TB: t, random: rand.New(rand.NewPCG(seed, 2)), memory: vfs.NewMemory(seed)}
	m.executor = &queueExecutor{random: m.random}
	m.options = Options{
		FS: m.memory, Executor: m.executor, Directory: sharedDirectory, Identity: testIdentity,
		Random: rand.NewChaCha8([32]byte{31: byte(seed)}), SegmentSize: 4 * vfs.BlockSize,
	}
	m.startWriter()
	for index := range nodeCount {
		n := &sharingNode{testNode: newMemoryNode(t, m.random.Uint64()), machine: m}
		n.FS, n.options.FS, n.options.Identity.Node = n.memory, n, raft.NodeID(index+1)
		m.nodes = append(m.nodes, n)
		n.restartAttached()
		require.NoError(t, n.appendEntries(10))
	}
	return m
}

// startWriter follows the end of the previous writer, if any.
func (m *testMachine) startWriter() {
	m.memory.Kill()
	m.executor.steps = nil
	var err error
	m.log, err = OpenSharedLog(m.options)
	require.NoError(m, err)
}

// restartWriter reconnects all nodes.
func (m *testMachine) restartWriter() {
	m.startWriter()
	for _, n := range m.nodes {
		n.store.DetachSharedLog()
		n.attachLog()
	}
}

func (n *sharingNode) attachLog() {
	n.store.AttachSharedLog(n, SharedLogReference{n.machine.log.GetID(), "../" + sharedDirectory})
}

func (n *sharingNode) restartAttached() {
	n.Helper()
	n.memory.Kill()
	require.NoError(n, n.restartIntact())
	require.False(n, n.store.IsRelyingOnSharedLog())
	n.attachLog()
	n.executor.runUntilIdle()
}

func (n *sharingNode) OpenDirectory(path string) (vfs.Directory, error) {
	directory, err := n.machine.memory.OpenDirectory(path)
	return &wrappingFS{Directory: directory, wrapFile: func(file vfs.File) vfs.File { return interleavedFile{file, n.machine} }}, err
}

type interleavedFile struct {
	vfs.File
	machine *testMachine
}

// ReadAt reads one block at a time, so that the writer can run between any two.
func (f interleavedFile) ReadAt(buffer []byte, offset int64) (totalSize int, err error) {
	for size := vfs.BlockSize; err == nil && size == vfs.BlockSize && totalSize < len(buffer); totalSize += size {
		if f.machine.beforeRead != nil {
			f.machine.beforeRead()
		}
		size, err = f.File.ReadAt(buffer[totalSize:][:vfs.BlockSize], offset+int64(totalSize))
	}
	return totalSize, err
}

func (n *sharingNode) IsUsable() bool { return true }

// SubmitRecord runs the writer within a step of the node's executor, and restarts it after an error.
func (n *sharingNode) SubmitRecord(record []byte) {
	m, log, record := n.machine, n.machine.log, bytes.Clone(record)
	n.executor.Run(func() (err error) {
		if m.log != log {
			return nil
		}
		require.NoError(n, log.AddRecord(n.options.Identity.Node, record))
		for log.WriteRecords(func(result error) { err = result }); log.IsWriting(); {
			m.executor.runStep()
		}
		if err != nil {
			m.restartWriter()
		}
		return nil
	}, func(error) {
		if m.log == log {
			n.store.CompleteSharedRecord(log.GetPosition(n.options.Identity.Node))
		}
	})
}

// appendInTerm appends entries without changing the hard state, so that they can go to the shared log.
func (n *sharingNode) appendInTerm(sizes ...int) error {
	write := n.makeWrite(n.acknowledged.getLastIndex()+1, sizes...)
	write.State = n.acknowledged.State
	for index := range write.Entries {
		write.Entries[index].Term = write.State.Term
	}
	return n.appendWrite(write)
}

// appendShared makes writeCount writes, and requires that the last is in the shared log alone.
func (n *sharingNode) appendShared(writeCount int) {
	n.Helper()
	for range writeCount {
		require.NoError(n, n.appendInTerm(700))
	}
	require.NotEmpty(n, n.store.log.shared.tail)
}

// compactSharedLog writes enough for several compactions.
func (n *sharingNode) compactSharedLog() {
	for range 30 {
		n.store.AdvanceCheckpoint()
		n.appendShared(5)
	}
}
