package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

const (
	testValueSize = 16 << 10
	testKeyCount  = 512
)

// testNode is a member of a shard, and that member's clock, disk executor and network.
type testNode struct {
	*Replica
	t          *testing.T
	id         raft.NodeID
	shard      []*testNode
	memory     *vfs.Memory
	time       clock.Instant
	jobs       []testJob
	inbox      [][]byte
	writeCount int

	// jobDuration and iterationDuration, the least time between two calls of Process, apply in runShard.
	jobDuration, iterationDuration time.Duration
	iterationTime                  clock.Instant
}

type testJob struct {
	startTime clock.Instant
	run       func()
}

func (n *testNode) Now() clock.Reading { return clock.Reading{Raw: n.time, Boot: n.time} }
func (*testNode) PrepareApply()        {}

func (n *testNode) CompleteWrite(_ *kv.Result, err error) { require.NoError(n.t, err) }

func (n *testNode) Send(message *raft.Message) {
	receiver := n.shard[message.To-1]
	receiver.inbox = append(receiver.inbox, raft.AppendMessage(nil, message))
}

func (n *testNode) Run(work func() error, done func(error)) {
	n.jobs = append(n.jobs, testJob{n.time, func() { done(work()) }})
}

func (n *testNode) WriteDurably(file vfs.File, data []byte, offset int64, done func(error)) {
	n.Run(func() error { return file.WriteDurably(data, offset) }, done)
}

// startTestNodes returns the activated members of a new shard. Node 1 is the preferred leader.
func startTestNodes(t *testing.T, nodeCount int) []*testNode {
	shard := make([]*testNode, nodeCount)
	for index := range shard {
		shard[index] = &testNode{t: t, id: raft.NodeID(index + 1), shard: shard, memory: vfs.NewMemory(1)}
	}
	var directoryIDs []storage.DirectoryID
	for _, n := range shard {
		n.startProcess()
		t.Cleanup(func() { n.Close() })
		n.runFor(time.Second)
		directoryIDs = append(directoryIDs, n.options.Store.GetDirectoryID())
	}
	for _, n := range shard {
		n.PrepareInit(directoryIDs, func(err error) {
			require.NoError(t, err)
			n.ActivateNode(func(err error) { require.NoError(t, err) })
		})
	}
	return shard
}

func (n *testNode) startProcess() {
	n.jobs = nil
	store, err := storage.Open(storage.Options{FS: n.memory, Executor: n, Directory: "node"})
	require.NoError(n.t, err)
	var members raft.Membership
	for _, member := range n.shard {
		members = append(members, raft.Member{ID: member.id})
	}
	n.Replica = New(Options{
		ID: n.id, Members: members, PreferredLeader: 1, Timing: raft.NewDefaultTiming(), RequestTimeout: time.Second,
		Clock: n, Network: n, Store: store, Executor: n, Seed: uint64(n.writeCount), OnFatal: func(err error) { n.t.Fatal(err) },
	})
}

func (n *testNode) proposeValue() error {
	key := fmt.Append(nil, n.writeCount%testKeyCount)
	n.writeCount++
	return n.ProposeCommand(kv.AppendCommand(nil, &kv.Command{Op: kv.OpSet, Keys: [][]byte{key}, Values: [][]byte{make([]byte, testValueSize)}}), n)
}

func (n *testNode) runOldestJob() {
	job := n.jobs[0]
	n.jobs = n.jobs[1:]
	job.run()
}

// runUntil sleeps as long as Process allows. It returns the time until isDone held, at most timeout.
func (n *testNode) runUntil(timeout time.Duration, isDone func() bool) time.Duration {
	start := n.time
	for delay := n.Process(); !isDone() && n.time.Sub(start) < timeout; delay = n.Process() {
		if len(n.jobs) == 0 {
			n.time = min(n.time.Add(delay), start.Add(timeout))
			continue
		}
		n.runOldestJob()
	}
	return n.time.Sub(start)
}

func (n *testNode) runFor(duration time.Duration) {
	n.runUntil(duration, func() bool { return false })
}

// runShard runs all nodes in steps of one millisecond.
func runShard(shard []*testNode, duration time.Duration) {
	for range duration / time.Millisecond {
		for _, n := range shard {
			if n.time = n.time.Add(time.Millisecond); n.time.Sub(n.iterationTime) >= n.iterationDuration {
				n.runIteration()
			}
		}
	}
}

func (n *testNode) runIteration() {
	n.iterationTime = n.time
	for _, encoded := range n.inbox {
		message, err := new(raft.MessageDecoder).DecodeMessage(encoded)
		require.NoError(n.t, err)
		n.ReceiveMessage(message)
	}
	n.inbox = nil
	for len(n.jobs) > 0 && n.time.Sub(n.jobs[0].startTime) >= n.jobDuration {
		n.runOldestJob()
	}
	n.Process()
}
