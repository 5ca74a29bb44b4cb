package diskio

import (
	"bytes"
	"errors"
	"io/fs"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

const testFileSize = 1 << 20

// fixture is a running loop with an executor and a zero-filled file.
type fixture struct {
	testing.TB
	loop     *eventloop.Loop
	executor *Executor
	file     vfs.File
}

func newFixture(t testing.TB) *fixture {
	f := &fixture{TB: t}
	directory, err := vfs.OS.LockDirectory(t.TempDir())
	require.NoError(t, err)
	f.file, err = directory.Create("log")
	require.NoError(t, err)
	require.NoError(t, f.file.WriteDurably(vfs.AllocateBlocks(testFileSize), 0))
	f.loop, err = eventloop.New()
	require.NoError(t, err)
	f.executor, err = NewExecutor(f.loop)
	require.NoError(t, err)
	stopped := make(chan error)
	go func() { stopped <- f.loop.Run(func() time.Duration { return eventloop.Forever }) }()
	t.Cleanup(func() {
		f.loop.Stop()
		require.NoError(t, errors.Join(<-stopped, f.executor.Close(), directory.Close()))
		_ = f.file.Close()
	})
	return f
}

func (f *fixture) callOnLoop(task func()) { require.NoError(f, f.loop.Call(f.Context(), task)) }

func (f *fixture) setFaults(faults Faults) { f.callOnLoop(func() { f.executor.SetFaults(faults) }) }

func (f *fixture) setWriteTimeout(timeout time.Duration) {
	f.callOnLoop(func() { f.executor.GetWriteDeadline = func() int64 { return time.Now().Add(timeout).UnixNano() } })
}

func (f *fixture) startWrite(data []byte, offset int64) <-chan error {
	result := make(chan error, 1)
	f.callOnLoop(func() {
		f.executor.WriteDurably(f.file, data, offset, func(err error) { result <- err })
		if len(result) > 0 {
			f.Error("done ran inside WriteDurably")
		}
	})
	return result
}

func (f *fixture) requireContents(expected []byte, offset int64) {
	f.Helper()
	actual := vfs.AllocateBlocks(len(expected))
	_, err := f.file.ReadAt(actual, offset)
	require.NoError(f, err)
	if !bytes.Equal(expected, actual) {
		f.Fatalf("the %d bytes at offset %d differ from the expected ones", len(expected), offset)
	}
}

func makeBlocks(size int, value byte) []byte {
	blocks := vfs.AllocateBlocks(size)
	copy(blocks, bytes.Repeat([]byte{value}, size))
	return blocks
}

func TestWriteDurablyStoresData(t *testing.T) {
	f := newFixture(t)
	for index, write := range []struct{ size, offset int }{
		{vfs.BlockSize, 0}, {maxSubmitSize, vfs.BlockSize}, {2 * maxSubmitSize, 0}, {vfs.BlockSize, testFileSize},
	} {
		data := makeBlocks(write.size, byte(index+1))
		require.NoError(t, <-f.startWrite(data, int64(write.offset)))
		f.requireContents(data, int64(write.offset))
	}
}

func TestMoreWritesThanSlotsComplete(t *testing.T) {
	f := newFixture(t)
	const writeCount = 3 * maxWriteCount
	results := make(chan error, writeCount)
	f.callOnLoop(func() {
		for index := range int64(writeCount) {
			f.executor.WriteDurably(f.file, makeBlocks(vfs.BlockSize, byte(index+1)), index*vfs.BlockSize, func(err error) { results <- err })
		}
	})
	for range writeCount {
		require.NoError(t, <-results)
	}
	for index := range int64(writeCount) {
		f.requireContents(makeBlocks(vfs.BlockSize, byte(index+1)), index*vfs.BlockSize)
	}
}

func TestBlockedSubmissionDoesNotBlockLoop(t *testing.T) {
	f, isBlocked, resume := newFixture(t), make(chan bool), make(chan bool)
	f.callOnLoop(func() {
		f.executor.submitWrite = func(int) syscall.Errno {
			close(isBlocked)
			<-resume
			return syscall.EAGAIN
		}
	})
	data := makeBlocks(vfs.BlockSize, 1)
	result := f.startWrite(data, 0)
	<-isBlocked
	f.callOnLoop(func() { close(resume) })
	require.NoError(t, <-result)
	f.requireContents(data, 0)
}

func TestBeforeWriteCanChangeTheDataOfEveryKindOfWrite(t *testing.T) {
	for _, faults := range []Faults{{}, {Delay: time.Millisecond}} {
		for _, size := range []int{vfs.BlockSize, 2 * maxSubmitSize} {
			f, data := newFixture(t), makeBlocks(size, 1)
			f.setFaults(faults)
			f.callOnLoop(func() { f.executor.BeforeWrite = func() { copy(data, makeBlocks(size, 2)) } })
			require.NoError(t, <-f.startWrite(data, 0))
			f.requireContents(makeBlocks(size, 2), 0)
		}
	}
}

func TestOnlyWriteAfterItsDeadlineCallsBeforeWrite(t *testing.T) {
	for timeout, expected := range map[time.Duration]byte{time.Hour: 1, -time.Millisecond: 2} {
		f, data := newFixture(t), makeBlocks(vfs.BlockSize, 1)
		f.setWriteTimeout(timeout)
		f.callOnLoop(func() { f.executor.BeforeWrite = func() { copy(data, makeBlocks(vfs.BlockSize, 2)) } })
		require.NoError(t, <-f.startWrite(data, 0))
		f.requireContents(makeBlocks(vfs.BlockSize, expected), 0)
	}
}

// A collection never ends if the runtime regards the waiting submitter as running.
func TestSubmitterPermitsGarbageCollection(t *testing.T) {
	f := newFixture(t)
	f.setWriteTimeout(time.Hour)
	for value := range byte(50) {
		result := f.startWrite(makeBlocks(vfs.BlockSize, value), 0)
		runtime.GC()
		require.NoError(t, <-result)
		f.requireContents(makeBlocks(vfs.BlockSize, value), 0)
	}
}

func TestWriteBeforeItsDeadlineReportsSubmissionError(t *testing.T) {
	f := newFixture(t)
	f.setWriteTimeout(time.Hour)
	require.NoError(t, f.file.Close())
	require.ErrorIs(t, <-f.startWrite(makeBlocks(vfs.BlockSize, 1), 0), syscall.EBADF)
}

func TestWriteErrorNamesFile(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.file.Close())
	var pathErr *fs.PathError
	if err := <-f.startWrite(makeBlocks(vfs.BlockSize, 1), 0); !errors.As(err, &pathErr) || !errors.Is(err, syscall.EBADF) {
		t.Fatalf("expected EBADF with a path, actual %v", err)
	}
}

func TestStallHoldsWritesAndJobs(t *testing.T) {
	f := newFixture(t)
	f.setFaults(Faults{IsStalled: true})
	data := makeBlocks(vfs.BlockSize, 1)
	writeResult, jobResult, jobErr := f.startWrite(data, 0), make(chan error, 1), errors.New("job error")
	f.callOnLoop(func() { f.executor.Run(func() error { return jobErr }, func(err error) { jobResult <- err }) })
	time.Sleep(2 * unsyncedDuration)
	f.requireContents(makeBlocks(vfs.BlockSize, 0), 0)
	var faultCount uint64
	f.callOnLoop(func() { faultCount = f.executor.CountFaultedOperations() })
	if completedCount := len(writeResult) + len(jobResult); completedCount != 0 || faultCount != 2 {
		t.Fatalf("expected 0 completed and 2 stalled operations, actual %d and %d", completedCount, faultCount)
	}
	f.setFaults(Faults{})
	require.NoError(t, <-writeResult)
	f.requireContents(data, 0)
	if actual := <-jobResult; !errors.Is(actual, jobErr) {
		t.Fatalf("expected %v, actual %v", jobErr, actual)
	}
}

func TestFailingDiskWritesNothing(t *testing.T) {
	f := newFixture(t)
	f.setFaults(Faults{IsFailing: true})
	if actual := <-f.startWrite(makeBlocks(vfs.BlockSize, 1), 0); !errors.Is(actual, syscall.EIO) {
		t.Fatalf("expected EIO, actual %v", actual)
	}
	f.requireContents(makeBlocks(vfs.BlockSize, 0), 0)
}

func TestDelayedWriteIsCompleteWhenAcknowledged(t *testing.T) {
	f := newFixture(t)
	f.setFaults(Faults{DropsUnsyncedWrites: true})
	for index := range int64(2 * tornWriteInterval) {
		data, startTime := makeBlocks(vfs.BlockSize, 1), time.Now()
		require.NoError(t, <-f.startWrite(data, index*vfs.BlockSize))
		if actual := time.Since(startTime); actual < unsyncedDuration {
			t.Fatalf("expected a delay of at least %v, actual %v", unsyncedDuration, actual)
		}
		f.requireContents(data, index*vfs.BlockSize)
	}
}

// BenchmarkDurableWrite compares AIO with a blocking write on a goroutine, for one writer.
func BenchmarkDurableWrite(b *testing.B) {
	for _, mode := range []string{"aio", "goroutine"} {
		b.Run(mode, func(b *testing.B) {
			f, data := newFixture(b), makeBlocks(vfs.BlockSize, 1)
			finished, startedCount := make(chan error), 0
			var submitDuration time.Duration
			var writeNext func(error)
			writeNext = func(err error) {
				if err != nil || startedCount == b.N {
					finished <- err
					return
				}
				startedCount++
				offset, startTime := int64(startedCount*vfs.BlockSize%testFileSize), time.Now()
				if mode == "aio" {
					f.executor.WriteDurably(f.file, data, offset, writeNext)
				} else {
					f.executor.writeOnGoroutine(pendingWrite{f.file.(vfs.OSFile), data, offset, writeNext})
				}
				submitDuration += time.Since(startTime)
			}
			b.ReportAllocs()
			b.ResetTimer()
			f.loop.Post(func() { writeNext(nil) })
			require.NoError(b, <-finished)
			b.ReportMetric(float64(submitDuration)/float64(b.N), "submit-ns/op")
		})
	}
}
