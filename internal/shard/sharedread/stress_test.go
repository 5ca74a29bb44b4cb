package sharedread

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
	"github.com/bellhaven-pay/leasekv/internal/sys/shm"
)

const (
	writerVariable = "LEASEKV_TEST_WRITER_SEED"
	hotPairCount   = 4
	// A table lasts for tableStepCount steps, in which it grows through several splits.
	tableStepCount = 8000
)

type testHeader struct {
	owner shm.OwnerMark
	page  Page
}

func mapHeader(t *testing.T, file shm.SparseFile) *testHeader {
	memory, err := file.MapRange(0, int(unsafe.Sizeof(testHeader{})), nil)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, file.UnmapRange(memory)) })
	return (*testHeader)(unsafe.Pointer(&memory[0]))
}

// formatValue repeats step a number of times that depends on it, so values move between size classes.
func formatValue(step uint64) []byte {
	return bytes.Repeat(binary.LittleEndian.AppendUint64(nil, step), 1<<(step%9))
}

func listPairKeys(pair int) [][]byte {
	return [][]byte{fmt.Append(nil, "first-", pair), fmt.Append(nil, "second-", pair)}
}

// runWriter gives both keys of a pair the same value in each step, until it is killed.
func runWriter(t *testing.T, seed string) {
	file, random := shm.SparseFile{Descriptor: 3, Access: shm.ReadWrite}, rand.New(rand.NewPCG(uint64(seed[0]), 0))
	header, arena, state := mapHeader(t, file), kv.NewArena(file), kv.NewSeededState(1)
	_, err := header.owner.Hold()
	require.NoError(t, err)
	state.ShareKeys(arena)
	applyCommand := func(command kv.Command) {
		require.NoError(t, state.ApplyCommand(kv.AppendCommand(nil, &command), new(kv.Result)))
	}
	for step := uint64(1); ; step++ {
		if step%tableStepCount == 0 {
			restored, snapshot := kv.NewSeededState(step), state.BeginSnapshot()
			restored.ShareKeys(arena)
			for chunk, isLast := []byte(nil), false; !isLast; {
				chunk, isLast = snapshot.AppendChunk(chunk[:0])
				require.NoError(t, restored.RestoreChunk(chunk))
			}
			state.Close()
			state = restored
		}
		values := [][]byte{formatValue(step), formatValue(step)}
		applyCommand(kv.Command{Op: kv.OpMSet, Keys: listPairKeys(random.IntN(hotPairCount)), Values: values})
		applyCommand(kv.Command{Op: kv.OpMSet, Keys: listPairKeys(hotPairCount + int(step%tableStepCount)), Values: values})
		applyCommand(kv.Command{Op: kv.OpDel, Keys: listPairKeys(hotPairCount + random.IntN(tableStepCount))})
		header.page.PublishLease(&Lease{Term: 1, Table: state.GetTableID(), Expiry: clock.System{}.Now().Add(time.Hour)})
		state.PublishKeys()
		for start := time.Now(); time.Since(start) < 10*time.Microsecond; {
			runtime.Gosched()
		}
	}
}

func TestReadsOfAnotherProcessAreAtomicAndEndWithIt(t *testing.T) {
	if seed := os.Getenv(writerVariable); seed != "" {
		runWriter(t, seed)
	}
	for seed := range 3 {
		file, err := shm.CreateSparseFile("test", kv.SharedMemorySize)
		require.NoError(t, err)
		inherited, lockPath := os.NewFile(uintptr(file.Descriptor), "memory"), filepath.Join(t.TempDir(), "lock")
		t.Cleanup(func() { inherited.Close() })
		lock := acquireLock(t, lockPath)
		writer := exec.CommandContext(t.Context(), os.Args[0], "-test.run="+t.Name())
		writer.Env, writer.ExtraFiles, writer.Stdout = append(os.Environ(), fmt.Sprint(writerVariable, "=", seed)), []*os.File{inherited, lock}, os.Stdout
		writer.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		require.NoError(t, writer.Start())
		lock.Close()

		file.Access = shm.ReadOnly
		header := mapHeader(t, file)
		checker := pairChecker{t: t, batch: Batch{Clock: clock.System{}}, reader: NewReader(Options{Page: &header.page, Memory: file, IsNodeAlive: header.owner.IsHeld})}
		for count, deadline := 0, time.Now().Add(time.Minute); checker.steps[0] < 5*tableStepCount/2; count++ {
			checker.checkPair(count % hotPairCount)
			require.True(t, time.Now().Before(deadline), "the writer makes no progress")
		}
		require.NoError(t, writer.Process.Kill())
		acquireLock(t, lockPath).Close()
		require.False(t, header.owner.IsHeld())
		require.False(t, checker.checkPair(0))
		checker.reader.Close()
		require.EqualError(t, writer.Wait(), "signal: killed")
	}
}

func acquireLock(t *testing.T, path string) *os.File {
	file, err := os.Create(path)
	require.NoError(t, err)
	require.NoError(t, unix.Flock(int(file.Fd()), unix.LOCK_EX))
	return file
}

type pairChecker struct {
	t      *testing.T
	batch  Batch
	reader *Reader
	// steps holds the last value of each pair.
	steps [hotPairCount]uint64
}

func (c *pairChecker) checkPair(pair int) (isValid bool) {
	var values [2][]byte
	keys := listPairKeys(pair)
	isValid = c.batch.RunReads(func() bool {
		if state := c.batch.GetState(c.reader); state != nil {
			for index, key := range keys {
				value, _ := state.GetValue(key)
				values[index] = bytes.Clone(value)
			}
		}
		return true
	})
	if !isValid || c.steps[pair] == 0 && values[0] == nil && values[1] == nil {
		return isValid
	}
	step := binary.LittleEndian.Uint64(append(bytes.Clone(values[0]), make([]byte, 8)...))
	if expected := formatValue(step); step < c.steps[pair] || !bytes.Equal(values[0], expected) || !bytes.Equal(values[1], expected) {
		c.t.Fatalf("pair %d: expected equal values of step %d or later, actual %.32x", pair, c.steps[pair], values)
	}
	c.steps[pair] = step
	return true
}
