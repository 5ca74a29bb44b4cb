package vfs

import (
	"bytes"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func makeBlock(value byte) []byte {
	return append(AllocateBlocks(BlockSize)[:0], bytes.Repeat([]byte{value}, BlockSize)...)
}

// createSyncedFile returns a locked directory with the durable file "a" of one block of ones.
func createSyncedFile(t *testing.T, fileSystem FS, path string) (Directory, File) {
	directory, err := fileSystem.LockDirectory(path)
	require.NoError(t, err)
	file, err := directory.Create("a")
	require.NoError(t, err)
	require.NoError(t, errors.Join(file.WriteAt(makeBlock(1), 0), file.Sync(), directory.Sync()))
	return directory, file
}

func TestImplementationsAgree(t *testing.T) {
	for name, fileSystem := range map[string]FS{"os": OS, "memory": NewMemory(1)} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "parent", "node")
			directory, file := createSyncedFile(t, fileSystem, path)
			_, err := fileSystem.LockDirectory(path)
			require.ErrorIs(t, err, ErrLocked)

			require.NoError(t, directory.Rename("a", "b"))
			require.NoError(t, file.WriteDurably(makeBlock(2), BlockSize))
			attributes, err := file.Stat()
			if err != nil || attributes.Size != 2*BlockSize || attributes.ChangeTime != attributes.ModifyTime {
				t.Fatalf("expected two blocks and equal times, actual %+v, %v", attributes, err)
			}
			if names, err := directory.List(); err != nil || !slices.Equal(names, []string{"b"}) {
				t.Fatalf("expected [b], actual %v, %v", names, err)
			}

			require.NoError(t, directory.Remove("b"))
			_, err = directory.Open("b")
			require.ErrorIs(t, err, fs.ErrNotExist)
			buffer := AllocateBlocks(2 * BlockSize)
			if size, err := file.ReadAt(buffer, BlockSize); err != nil || !bytes.Equal(makeBlock(2), buffer[:size]) {
				t.Fatalf("expected the last block of the removed file, actual %d bytes, %v", size, err)
			}

			firstToken, _ := directory.GetLockTokens()
			require.NoError(t, errors.Join(file.Close(), directory.Close()))
			directory, err = fileSystem.LockDirectory(path)
			require.NoError(t, err)
			current, earlier := directory.GetLockTokens()
			require.NotEqual(t, firstToken, current)
			require.Contains(t, earlier, firstToken)
			require.NoError(t, directory.Close())
		})
	}
}

func TestCrashKeepsAnySubsetOfSectors(t *testing.T) {
	subsets := map[string]bool{}
	for seed := range uint64(5000) {
		memory := NewMemory(seed)
		_, file := createSyncedFile(t, memory, "node")
		require.NoError(t, file.WriteAt(makeBlock(2), 0))
		memory.Kill()
		require.ErrorIs(t, file.Sync(), ErrProcessEnded)
		memory.Crash()
		subsets[string(memory.GetContents("node", "a"))] = true
	}
	if expected := 1 << (BlockSize / SectorSize); expected != len(subsets) {
		t.Fatalf("expected %d outcomes, actual %d", expected, len(subsets))
	}
}

func TestCrashKeepsAnySubsetOfDirectoryOperations(t *testing.T) {
	var actual []string
	for seed := range uint64(200) {
		memory := NewMemory(seed)
		directory, _ := createSyncedFile(t, memory, "node")
		require.NoError(t, directory.Rename("a", "b"))
		_, err := directory.Create("c")
		require.NoError(t, err)
		memory.Crash()
		actual = append(actual, strings.Join(memory.ListFiles("node"), ""))
	}
	slices.Sort(actual)
	if expected, actual := []string{"a", "ac", "b", "bc"}, slices.Compact(actual); !slices.Equal(expected, actual) {
		t.Fatalf("expected %v, actual %v", expected, actual)
	}
}

func TestFailedSyncLosesSectorsPermanently(t *testing.T) {
	lossCount := 0
	for seed := range uint64(20) {
		memory := NewMemory(seed)
		_, file := createSyncedFile(t, memory, "node")
		memory.FailNextSync(syscall.EIO)
		require.ErrorIs(t, file.WriteDurably(makeBlock(2), 0), syscall.EIO)
		require.NoError(t, file.Sync())
		if !bytes.Equal(makeBlock(2), memory.GetContents("node", "a")) {
			lossCount++
		}
	}
	if lossCount == 0 {
		t.Fatal("expected a failed sync to lose sectors for some seed")
	}
}

func TestFullDiskAllowsOnlyOverwrites(t *testing.T) {
	memory := NewMemory(1)
	directory, file := createSyncedFile(t, memory, "node")
	memory.SetCapacity(0)
	require.NoError(t, file.WriteAt(makeBlock(2), 0))
	require.ErrorIs(t, file.WriteAt(makeBlock(2), BlockSize), syscall.ENOSPC)
	_, err := directory.Create("b")
	require.ErrorIs(t, err, syscall.ENOSPC)
}

// scriptedFile runs onSync in place of its Sync.
type scriptedFile struct {
	File
	onSync func() error
}

func (f scriptedFile) Sync() error { return f.onSync() }

// TestDirectorySyncsFilesConcurrently deadlocks, which synctest reports, if the syncs run in series.
func TestDirectorySyncsFilesConcurrently(t *testing.T) {
	directory, file := createSyncedFile(t, OS, t.TempDir())
	synctest.Test(t, func(t *testing.T) {
		rendezvous := make(chan struct{})
		first := scriptedFile{onSync: func() error { rendezvous <- struct{}{}; return nil }}
		last := scriptedFile{onSync: func() error {
			<-rendezvous
			time.Sleep(time.Second)
			return syscall.EIO
		}}
		require.ErrorIs(t, directory.Sync(first, file, last), syscall.EIO)
	})
	require.NoError(t, errors.Join(directory.Sync(file), file.Close(), directory.Close()))
	require.ErrorIs(t, directory.Sync(), fs.ErrClosed)
}
