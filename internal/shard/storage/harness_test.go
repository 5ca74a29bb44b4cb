package storage

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

const (
	testDirectory   = "node"
	testSegmentSize = 32 << 10
)

var testIdentity = Identity{ClusterID: "test", Shard: 3, Node: 17}

// queueExecutor runs the work and the completion of each job as separate steps, in random order.
type queueExecutor struct {
	random *rand.Rand
	steps  []func()
}

func (e *queueExecutor) Run(work func() error, done func(error)) {
	e.steps = append(e.steps, func() {
		err := work()
		e.steps = append(e.steps, func() { done(err) })
	})
}

func (e *queueExecutor) WriteDurably(file vfs.File, data []byte, offset int64, done func(error)) {
	e.Run(func() error { return file.WriteDurably(data, offset) }, done)
}

func (e *queueExecutor) runStep() {
	index := e.random.IntN(len(e.steps))
	step := e.steps[index]
	e.steps = slices.Delete(e.steps, index, index+1)
	step()
}

func (e *queueExecutor) runUntilIdle() {
	for len(e.steps) > 0 {
		e.runStep()
	}
}

// testNode drives a Store, and keeps a model of what it must hold.
type testNode struct {
	testing.TB
	options  Options
	memory   *vfs.Memory
	random   *rand.Rand
	executor *queueExecutor
	store    *Store
	// acknowledged includes every completed write, and attempted also the one in flight.
	acknowledged, attempted Contents
}

func newMemoryNode(t testing.TB, seed uint64) *testNode {
	memory := vfs.NewMemory(seed)
	node := newNode(t, seed, memory, testDirectory)
	node.memory = memory
	return node
}

func newNode(t testing.TB, seed uint64, fileSystem vfs.FS, directory string) *testNode {
	random := rand.New(rand.NewPCG(seed, 1))
	node := &testNode{TB: t, random: random, executor: &queueExecutor{random: random}}
	node.options = Options{
		FS: fileSystem, Executor: node.executor, Directory: directory, Identity: testIdentity,
		Random: rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}), SegmentSize: testSegmentSize,
		MaxReplaySize: int64(seed%2) * 1000,
	}
	if fileSystem == vfs.OS {
		// Boot records are shared by all processes, so each directory needs an ID of its own.
		node.options.Random = nil
	}
	node.acknowledged.State.IsRecovering = true
	node.attempted = node.acknowledged
	return node
}

func makeSnapshotChunks(index raft.Index) [][]byte {
	return [][]byte{bytes.Repeat([]byte{byte(index)}, 5000), {}, fmt.Append(nil, index)}
}

// openAndLoad starts a new process on the directory.
func (n *testNode) openAndLoad() (Contents, error) {
	n.Helper()
	n.executor.steps = nil
	store, err := Open(n.options)
	if err != nil {
		return Contents{}, err
	}
	n.store = store
	var restored [][]byte
	contents, err := store.LoadContents(func(chunks [][]byte) error {
		for _, chunk := range chunks {
			restored = append(restored, bytes.Clone(chunk))
		}
		return nil
	})
	if index := contents.Snapshot.Index; index > 0 && !slices.EqualFunc(makeSnapshotChunks(index), restored, bytes.Equal) {
		n.Fatalf("the chunks of snapshot %d differ from the written ones", index)
	}
	if err != nil {
		return contents, err
	}
	return completeContents(store, contents)
}

func isEqual(expected, actual Contents) bool {
	if len(expected.Entries)+len(actual.Entries) == 0 {
		expected.Entries, actual.Entries = nil, nil
	}
	return reflect.DeepEqual(expected, actual)
}

func describeContents(c Contents) string {
	return fmt.Sprintf("{%+v snapshot %v, last index %d, commit %d}", c.State, c.Snapshot.Position, c.getLastIndex(), c.Commit)
}

// restartIntact returns an injected error, or verifies that nothing acknowledged is lost.
func (n *testNode) restartIntact() error {
	n.Helper()
	actual, err := n.openAndLoad()
	if err != nil {
		return err
	}
	if !isEqual(n.acknowledged, actual) && !isEqual(n.attempted, actual) {
		n.Fatalf("expected %s or %s, actual %s, cause %q",
			describeContents(n.acknowledged), describeContents(n.attempted), describeContents(actual), n.store.GetRecoveryCause())
	}
	if actual.State != n.store.GetHardState() {
		n.Fatalf("expected state %+v from Open, actual %+v", actual.State, n.store.GetHardState())
	}
	n.acknowledged, n.attempted = actual, actual
	return nil
}

// restartRecovering verifies that the node is recovering for expectedCause, and adopts what it kept.
func (n *testNode) restartRecovering(expectedCause string) Contents {
	n.Helper()
	actual, err := n.openAndLoad()
	require.NoError(n, err)
	if cause := n.store.GetRecoveryCause(); !actual.State.IsRecovering || cause == "" || !strings.Contains(cause, expectedCause) {
		n.Fatalf("expected recovery with cause %q, actual %s with cause %q", expectedCause, describeContents(actual), cause)
	}
	n.acknowledged, n.attempted = actual, actual
	return actual
}

func (n *testNode) stopNode() {
	n.executor.runUntilIdle()
	require.NoError(n, n.store.Close())
}

func applyWrite(contents Contents, write *raft.Write) Contents {
	contents.State, contents.Commit = write.State, write.Commit
	if write.Snapshot != nil {
		contents.Snapshot = *write.Snapshot
	}
	contents.Entries = slices.DeleteFunc(slices.Clone(contents.Entries), func(entry raft.Entry) bool {
		return write.DiscardsLog || entry.Index <= contents.Snapshot.Index || len(write.Entries) > 0 && entry.Index >= write.Entries[0].Index
	})
	contents.Entries = append(contents.Entries, write.Entries...)
	return contents
}

func (n *testNode) appendWrite(write *raft.Write) (err error) {
	n.attempted = applyWrite(n.acknowledged, write)
	isDone := false
	n.store.AppendWrite(write, func(writeErr error) { isDone, err = true, writeErr })
	if isDone {
		n.Fatal("done ran inside Append")
	}
	for !isDone {
		n.executor.runStep()
	}
	if err == nil {
		n.acknowledged = n.attempted
	}
	return err
}

// makeWrite returns a write in a new term, with one entry of each size from firstIndex.
func (n *testNode) makeWrite(firstIndex raft.Index, sizes ...int) *raft.Write {
	term := n.acknowledged.State.Term + 1
	write := &raft.Write{
		State:  raft.HardState{Term: term, Vote: 2, Promise: raft.PromiseRecord{Leader: 2, Term: term, Duration: 1e9}},
		Commit: max(n.acknowledged.Commit, firstIndex-1),
	}
	if term%2 == 0 {
		write.State.KnownCommit = raft.Position{Index: firstIndex, Term: term}
	}
	for offset, size := range sizes {
		data := bytes.Repeat([]byte{byte(n.random.IntN(255))}, size)
		write.Entries = append(write.Entries, raft.Entry{Index: firstIndex + raft.Index(offset), Term: term, Type: raft.EntryCommands, Data: data})
	}
	return write
}

func (n *testNode) appendEntries(sizes ...int) error {
	return n.appendWrite(n.makeWrite(n.acknowledged.getLastIndex()+1, sizes...))
}

func (n *testNode) commitSnapshot(position raft.Position) (*raft.SnapshotMetadata, error) {
	metadata := raft.SnapshotMetadata{Position: position, Time: 5, Membership: raft.Membership{{ID: 17, Location: "a"}}}
	writer, err := n.store.CreateSnapshot(metadata)
	if err != nil {
		return nil, err
	}
	for _, chunk := range makeSnapshotChunks(position.Index) {
		if err := writer.WriteChunk(chunk); err != nil {
			writer.AbortSnapshot()
			return nil, err
		}
	}
	return &metadata, writer.CommitSnapshot()
}

// adoptSnapshot compacts the log up to index, or replaces it if index lies beyond it.
func (n *testNode) adoptSnapshot(index raft.Index, sizes ...int) (err error) {
	current := &n.acknowledged
	write := n.makeWrite(max(index, current.getLastIndex())+1, sizes...)
	position := raft.Position{Index: index, Term: write.State.Term}
	if write.DiscardsLog = index > current.getLastIndex(); !write.DiscardsLog {
		position.Term = current.Entries[index-current.Snapshot.Index-1].Term
	}
	if write.Snapshot, err = n.commitSnapshot(position); err != nil {
		return err
	}
	return n.appendWrite(write)
}

// runRandomWrite appends, overwrites, compacts or installs a snapshot.
func (n *testNode) runRandomWrite() error {
	sizes := make([]int, n.random.IntN(4))
	for index := range sizes {
		sizes[index] = 1 + n.random.IntN([]int{50, 50, 500, 500, 5000, 5000, 2 * testSegmentSize}[n.random.IntN(7)])
	}
	current := &n.acknowledged
	switch choice := n.random.IntN(16); {
	case choice < 2 && current.Commit > current.Snapshot.Index:
		return n.adoptSnapshot(current.Commit-raft.Index(n.random.IntN(int(current.Commit-current.Snapshot.Index))), sizes...)
	case choice == 2:
		return n.adoptSnapshot(current.getLastIndex()+3, sizes...)
	case choice < 6:
		return n.appendWrite(n.makeWrite(current.Commit+1, sizes...))
	}
	return n.appendEntries(sizes...)
}

// runWorkload restarts the node and writes, until it is done or meets an injected error.
func (n *testNode) runWorkload(writeCount int) error {
	err := n.restartIntact()
	for ; err == nil && writeCount > 0; writeCount-- {
		err = n.runRandomWrite()
	}
	return err
}

// populateStore leaves a stopped node with a snapshot and a log of several segments.
func (n *testNode) populateStore() *testNode {
	require.NoError(n, n.restartIntact())
	for index := range 16 {
		require.NoError(n, n.appendEntries(100, 600*(index%3)+1))
		if index == 4 {
			require.NoError(n, n.adoptSnapshot(6))
		}
	}
	n.stopNode()
	return n
}

func (n *testNode) listFiles(prefix string) []string {
	return slices.DeleteFunc(n.memory.ListFiles(testDirectory), func(name string) bool { return !strings.HasPrefix(name, prefix) })
}

// readAllFiles returns the names and contents of the files in the memory directory.
func (n *testNode) readAllFiles() (contents []byte) {
	for _, name := range n.listFiles("") {
		contents = append(append(contents, name...), n.memory.GetContents(testDirectory, name)...)
	}
	return contents
}
