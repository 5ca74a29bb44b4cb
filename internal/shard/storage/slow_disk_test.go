package storage

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// A sync also writes metadata, so it takes longer than a batch, whose blocks already exist.
const (
	slowBatchDuration = 300 * time.Millisecond
	slowSyncDuration  = 2 * slowBatchDuration
)

// slowDisk is an Executor in simulated time. Only batches, and the syncs of wrapFS, take time.
type slowDisk struct {
	now time.Duration
	// jobDuration accumulates the delays of the job that is running.
	jobDuration time.Duration
	completions []timedCompletion
	// onSync, if not nil, runs at the start of each sync of the directory.
	onSync func()
}

type timedCompletion struct {
	time time.Duration
	run  func()
}

type slowFile struct {
	vfs.File
	disk *slowDisk
}

func (d *slowDisk) wrapFS(fileSystem vfs.FS) vfs.FS {
	return &wrappingFS{FS: fileSystem, wrapFile: func(file vfs.File) vfs.File { return slowFile{file, d} }, wrapSync: d.syncDirectory}
}

// syncDirectory takes the time of one sync, because vfs.OS runs those of files concurrently with it.
func (d *slowDisk) syncDirectory(sync func() error) error {
	if d.onSync != nil {
		d.onSync()
	}
	endDuration := d.jobDuration + slowSyncDuration
	err := sync()
	d.jobDuration = endDuration
	return err
}

func (f slowFile) Sync() error {
	f.disk.jobDuration += slowSyncDuration
	return f.File.Sync()
}

func (d *slowDisk) Run(work func() error, done func(error)) {
	d.jobDuration = 0
	err := work()
	d.completions = append(d.completions, timedCompletion{d.now + d.jobDuration, func() { done(err) }})
}

func (d *slowDisk) WriteDurably(file vfs.File, data []byte, offset int64, done func(error)) {
	d.Run(func() error {
		d.jobDuration = slowBatchDuration
		return file.WriteDurably(data, offset)
	}, done)
}

func (d *slowDisk) runNextCompletion() {
	slices.SortStableFunc(d.completions, func(a, b timedCompletion) int { return cmp.Compare(a.time, b.time) })
	next := d.completions[0]
	d.now, d.completions = next.time, d.completions[1:]
	next.run()
}

func newSlowDiskNode(t *testing.T) (*testNode, *slowDisk) {
	node := newMemoryNode(t, 1)
	disk := &slowDisk{}
	node.options.FS, node.options.Executor, node.options.SegmentSize = disk.wrapFS(node.memory), disk, 0
	require.NoError(t, node.restartIntact())
	return node, disk
}

// measureSegmentWaits appends one batch for each of entrySizes to a new node, without a pause.
// It returns the time for which each one waited for a segment.
func measureSegmentWaits(t *testing.T, entrySizes []int) []time.Duration {
	node, disk := newSlowDiskNode(t)
	waits := make([]time.Duration, len(entrySizes))
	for index, entrySize := range entrySizes {
		write, startTime, isDone := node.makeWrite(node.acknowledged.getLastIndex()+1, entrySize), disk.now, false
		node.store.AppendWrite(write, func(err error) {
			require.NoError(t, err)
			node.acknowledged, isDone = applyWrite(node.acknowledged, write), true
		})
		for !isDone {
			disk.runNextCompletion()
		}
		waits[index] = disk.now - startTime - slowBatchDuration
	}
	node.memory.Crash()
	node.attempted = node.acknowledged
	require.NoError(t, node.restartIntact())
	return waits
}

// TestBulkLoadOnSlowDiskWaitsOnlyWhileSegmentsGrow uses batches of which a grown segment holds 20.
func TestBulkLoadOnSlowDiskWaitsOnlyWhileSegmentsGrow(t *testing.T) {
	const batchCount, growthBatchCount, entrySize = 200, 20, 92 << 10
	waits := measureSegmentWaits(t, slices.Repeat([]int{entrySize}, batchCount))
	require.Zero(t, slices.Max(waits[growthBatchCount:]), "waits of the batches: %v", waits)
}

// TestBatchWaitsForAtMostTwoSyncs uses batches of which the first segments hold only a few, so that
// a listing starts only when a batch already waits for it. The small entry keeps the first segment
// from becoming obsolete: a listing also waits for the two syncs of an unlisting that is in progress.
func TestBatchWaitsForAtMostTwoSyncs(t *testing.T) {
	const batchCount, entrySize = 60, initialSegmentSize
	waits := measureSegmentWaits(t, append([]int{1}, slices.Repeat([]int{entrySize}, batchCount)...))
	require.Equal(t, 2*slowSyncDuration, slices.Max(waits), "waits of the batches: %v", waits)
}

func TestWriteProgressCountsOnlyOperationsThatBatchWaitsFor(t *testing.T) {
	node, disk := newSlowDiskNode(t)
	store := node.store
	var progressAtSyncs []bool
	disk.onSync = func() {
		progressAtSyncs = append(progressAtSyncs, store.TakeWriteProgress())
		require.False(t, store.TakeWriteProgress(), "no operation has ended since the previous call")
	}
	store.AppendWrite(node.makeWrite(1, 2*initialSegmentSize), func(err error) { require.NoError(t, err) })
	require.Equal(t, []bool{true, true}, progressAtSyncs, "the two syncs of the listing")

	disk.onSync = nil
	disk.runNextCompletion()
	require.True(t, store.TakeWriteProgress(), "the listing has ended")
	require.NoError(t, store.SaveInitRecord(nil))
	require.False(t, store.TakeWriteProgress(), "the batch is being written, and does not wait for the manifest")
}
