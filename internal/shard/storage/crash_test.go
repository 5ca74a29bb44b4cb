package storage

import (
	"bytes"
	"fmt"
	"math"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// endProcess kills the process, and in two of three cases also cuts the power.
func (n *testNode) endProcess() {
	if n.random.IntN(3) == 0 {
		n.memory.Kill()
	} else {
		n.memory.Crash()
	}
}

// TestFaultAtEveryOperation interrupts creation, append, rollover, recycling, snapshot adoption and
// compaction at each disk operation, and then interrupts the restarts that follow.
func TestFaultAtEveryOperation(t *testing.T) {
	const writeCount = 30
	for name, injectFault := range map[string]func(*vfs.Memory, int){
		"crash": (*vfs.Memory).StopAtOperation,
		"error": func(memory *vfs.Memory, ordinal int) { memory.FailAtOperation(ordinal, syscall.EIO) },
	} {
		for seed := range uint64(4) {
			t.Run(fmt.Sprint(name, seed), func(t *testing.T) {
				t.Parallel()
				reference := newMemoryNode(t, seed)
				require.NoError(t, reference.runWorkload(writeCount))
				for ordinal := 1; ordinal <= reference.memory.CountOperations(); ordinal++ {
					node := newMemoryNode(t, seed)
					injectFault(node.memory, ordinal)
					_ = node.runWorkload(writeCount)
					for range 3 {
						node.endProcess()
						injectFault(node.memory, 1+node.random.IntN(25))
						_ = node.runWorkload(2)
					}
					node.endProcess()
					require.NoError(t, node.runWorkload(3))
				}
			})
		}
	}
}

func TestRepeatedCrashesLoseNothing(t *testing.T) {
	for seed := range uint64(40) {
		node := newMemoryNode(t, seed)
		require.NoError(t, node.runWorkload(1))
		expectedID := node.store.GetDirectoryID()
		for range 50 {
			node.endProcess()
			node.memory.StopAtOperation(1 + node.random.IntN(1+node.random.IntN(120)))
			require.ErrorIs(t, node.runWorkload(math.MaxInt), vfs.ErrProcessEnded)
		}
		node.endProcess()
		require.NoError(t, node.restartIntact())
		if actual := node.store.GetDirectoryID(); expectedID != actual || len(node.listFiles(damagedPrefix)) > 0 {
			t.Fatalf("seed %d: expected ID %v and no damage, actual ID %v and files %v", seed, expectedID, actual, node.listFiles(""))
		}
	}
}

// TestEverySubsetOfTornBatch follows each torn batch with one of the same number and size that is
// torn in the complementary way, so that stale sectors would complete it.
func TestEverySubsetOfTornBatch(t *testing.T) {
	const sectorCount = 10
	for mask := 1; mask < 1<<sectorCount-1; mask++ {
		node := newMemoryNode(t, 1)
		require.NoError(t, node.restartIntact())
		require.NoError(t, node.appendEntries(10))
		for _, keptMask := range []int{mask, ^mask} {
			log := &node.store.log
			payload := appendBatch(nil, &batch{entries: node.makeWrite(2, sectorCount*sectorPayloadSize-100).Entries})
			blocks := make([]byte, getFramedSize(len(payload)))
			framePayload(blocks, payload, log.getActive().id, log.nextBatch, log.offset)
			tail := node.memory.GetContents(testDirectory, log.getActive().getName())[log.offset:]
			for index := range sectorCount {
				if keptMask>>index&1 == 1 {
					copy(tail[index*vfs.SectorSize:], blocks[index*vfs.SectorSize:][:vfs.SectorSize])
				}
			}
			node.memory.Crash()
			require.NoError(t, node.restartIntact())
		}
		require.NoError(t, node.appendEntries(10))
		node.memory.Crash()
		require.NoError(t, node.restartIntact())
	}
}

func TestCrashDuringRepairKeepsRecoveryAndData(t *testing.T) {
	for name, damageNode := range map[string]func(*testNode){
		"copy": func(n *testNode) {
			n.memory.RestoreCopy(testDirectory, n.memory.CaptureImage(testDirectory), vfs.CopyOptions{})
		},
		"manifest": func(n *testNode) { n.memory.RemoveFile(testDirectory, manifestName) },
		"segment":  func(n *testNode) { n.memory.FlipBit(testDirectory, n.listFiles(segmentPrefix)[1], 8*3*vfs.BlockSize) },
		"snapshot": func(n *testNode) { n.memory.TruncateFile(testDirectory, n.listFiles(snapshotPrefix)[0], vfs.BlockSize) },
	} {
		for seed := range uint64(8) {
			t.Run(fmt.Sprint(name, seed), func(t *testing.T) {
				reference := newMemoryNode(t, seed).populateStore()
				damageNode(reference)
				startCount := reference.memory.CountOperations()
				expected := reference.restartRecovering("")
				for ordinal := 1; ordinal <= reference.memory.CountOperations()-startCount; ordinal++ {
					node := newMemoryNode(t, seed).populateStore()
					damageNode(node)
					node.memory.StopAtOperation(ordinal)
					_, err := node.openAndLoad()
					require.ErrorIs(t, err, vfs.ErrProcessEnded)
					node.endProcess()
					if actual := node.restartRecovering(""); !isEqual(expected, actual) {
						t.Fatalf("operation %d: expected %s, actual %s", ordinal, describeContents(expected), describeContents(actual))
					}
					if expected, actual := len(reference.listFiles(damagedPrefix)), len(node.listFiles(damagedPrefix)); actual < expected {
						t.Fatalf("operation %d: expected at least %d files set aside, actual %d", ordinal, expected, actual)
					}
				}
			})
		}
	}
}

func TestFullDiskLosesNothing(t *testing.T) {
	for seed := range uint64(100) {
		node := newMemoryNode(t, seed)
		node.memory.SetCapacity(int64(seed) * vfs.BlockSize)
		for range 2 {
			err := node.runWorkload(0)
			for err == nil {
				err = node.appendEntries(3000)
			}
			if expected := "no space left on device"; !strings.Contains(err.Error(), expected) || !strings.Contains(err.Error(), testDirectory) {
				t.Fatalf("expected %q and the directory in the error, actual %q", expected, err)
			}
			node.endProcess()
		}
		node.memory.SetCapacity(math.MaxInt64)
		require.NoError(t, node.runWorkload(10))
	}
}

func TestFailedSyncIsFinal(t *testing.T) {
	node := newMemoryNode(t, 1).populateStore()
	require.NoError(t, node.restartIntact())
	node.memory.FailNextSync(syscall.EIO)
	require.ErrorIs(t, node.appendEntries(2000), syscall.EIO)
	attempted, operationCount := node.attempted, node.memory.CountOperations()
	require.ErrorIs(t, node.appendEntries(10), syscall.EIO)
	if actual := node.memory.CountOperations(); operationCount != actual {
		t.Fatalf("expected no operation after the error, actual %d", actual-operationCount)
	}
	node.attempted = attempted
	node.memory.Crash()
	require.NoError(t, node.restartIntact())
}

func TestSameSeedGivesSameFiles(t *testing.T) {
	var contents [2][]byte
	for index := range contents {
		node := newMemoryNode(t, 7)
		for range 10 {
			node.memory.StopAtOperation(60)
			require.ErrorIs(t, node.runWorkload(math.MaxInt), vfs.ErrProcessEnded)
			node.endProcess()
		}
		contents[index] = node.readAllFiles()
	}
	if !bytes.Equal(contents[0], contents[1]) {
		t.Fatal("two runs with one seed left different files")
	}
}
