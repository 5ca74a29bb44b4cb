package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/clock"
	"github.com/bellhaven-pay/leasekv/internal/kv"
	"github.com/bellhaven-pay/leasekv/internal/raft"
	"github.com/bellhaven-pay/leasekv/internal/storage"
	"github.com/bellhaven-pay/leasekv/internal/vfs"
)

const (
	testValueSize = 16 << 10
	testKeyCount  = 512
	testStateSize = testKeyCount * testValueSize
)

// singleNode is a shard with one member, and that member's clock, disk executor and network.
type singleNode struct {
	*Replica
	t          *testing.T
	memory     *vfs.Memory
	time       clock.Instant
	jobs       []func()
	writeCount int
}

func (n *singleNode) Now() clock.Reading                    { return clock.Reading{Raw: n.time, Boot: n.time} }
func (n *singleNode) Send(*raft.Message)                    {}
func (n *singleNode) CompleteWrite(_ *kv.Result, err error) { require.NoError(n.t, err) }

func (n *singleNode) Run(work func() error, done func(error)) {
	n.jobs = append(n.jobs, func() { done(work()) })
}

func (n *singleNode) WriteDurably(file vfs.File, data []byte, offset int64, done func(error)) {
	n.Run(func() error { return file.WriteDurably(data, offset) }, done)
}

func (n *singleNode) startProcess() {
	n.jobs = nil
	store, err := storage.Open(storage.Options{FS: n.memory, Executor: n, Directory: "node"})
	require.NoError(n.t, err)
	n.Replica = New(Options{
		ID: 1, Members: raft.Membership{{ID: 1}}, Timing: raft.NewDefaultTiming(), RequestTimeout: time.Second,
		Clock: n, Network: n, Store: store, Executor: n, Seed: uint64(n.writeCount), OnFatal: func(err error) { n.t.Fatal(err) },
	})
}

// runUntil sleeps as long as Process allows. It returns the time until isDone held, at most timeout.
func (n *singleNode) runUntil(timeout time.Duration, isDone func() bool) time.Duration {
	start := n.time
	for delay := n.Process(); !isDone() && n.time.Sub(start) < timeout; delay = n.Process() {
		if len(n.jobs) == 0 {
			n.time = min(n.time.Add(delay), start.Add(timeout))
			continue
		}
		job := n.jobs[0]
		n.jobs = n.jobs[1:]
		job()
	}
	return n.time.Sub(start)
}

func (n *singleNode) runFor(duration time.Duration) {
	n.runUntil(duration, func() bool { return false })
}

func (n *singleNode) hasNoSnapshotTask() bool { return n.snapshots.current == nil }

func (n *singleNode) writeValue() {
	key := fmt.Append(nil, n.writeCount%testKeyCount)
	n.writeCount++
	require.NoError(n.t, n.ProposeCommand(kv.AppendCommand(nil, &kv.Command{Op: kv.OpSet, Keys: [][]byte{key}, Values: [][]byte{make([]byte, testValueSize)}}), n))
	n.runFor(5 * time.Millisecond)
}

// newSnapshottingNode returns a node that has just begun a snapshot of testStateSize bytes.
func newSnapshottingNode(t *testing.T) *singleNode {
	n := &singleNode{t: t, memory: vfs.NewMemory(1)}
	n.startProcess()
	t.Cleanup(func() { n.Close() })
	n.runFor(time.Second)
	n.PrepareInit([]storage.DirectoryID{n.options.Store.GetDirectoryID()}, func(err error) {
		require.NoError(t, err)
		n.ActivateNode(func(err error) { require.NoError(t, err) })
	})
	n.runFor(time.Minute)
	for n.options.Store.GetSnapshotSize() < testStateSize || n.hasNoSnapshotTask() {
		n.writeValue()
	}
	return n
}

func TestSnapshotKeepsPaceWithLog(t *testing.T) {
	n := newSnapshottingNode(t)
	startCount := n.writeCount
	for !n.hasNoSnapshotTask() {
		n.writeValue()
	}
	require.InEpsilon(t, testStateSize/snapshotPaceFactor, (n.writeCount-startCount)*testValueSize, 0.35)
}

func TestSnapshotOfIdleNodeHasMinimumRate(t *testing.T) {
	n := newSnapshottingNode(t)
	require.InEpsilon(t, testStateSize/minSnapshotRate, n.runUntil(time.Hour, n.hasNoSnapshotTask).Seconds(), 0.1)
}

func TestRequestedSnapshotIsNotPaced(t *testing.T) {
	n := newSnapshottingNode(t)
	n.writeValue()
	index := n.core.GetStatus().AppliedIndex
	require.Less(t, n.runUntil(time.Hour, func() bool { return n.RequestSnapshot(index) >= index }), time.Second)
}

func TestRestartsDoNotPreventCompaction(t *testing.T) {
	n := newSnapshottingNode(t)
	previousIndex := n.snapshots.adoptedIndex
	for n.snapshots.adoptedIndex == previousIndex {
		require.Less(t, n.options.Store.GetLogSize(), int64(2*testStateSize))
		n.memory.Kill()
		n.Close()
		n.startProcess()
		n.runUntil(time.Minute, n.core.IsAcceptingWrites)
		n.runFor(minSnapshotInterval)
		for range testKeyCount / 16 {
			n.writeValue()
		}
	}
}
