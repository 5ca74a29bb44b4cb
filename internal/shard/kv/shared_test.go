package kv

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv/kvtest"
	"github.com/bellhaven-pay/leasekv/internal/sys/shm"
)

// A new way to change the table that omits beginWrite fails here.
func TestSharedTableNeverChangesWhilePublished(t *testing.T) {
	const keyCount = 40
	memory, state, random := kvtest.Memory{}, newTestState(t, 1), rand.New(rand.NewPCG(1, 2))
	state.ShareKeys(NewArena(memory))
	computeChecksum := func() (checksum uint64) {
		for _, data := range memory {
			checksum += xxhash.Sum64(data)
		}
		return checksum
	}
	view := NewView(memory)
	for step := range 5000 {
		id, key := state.GetTableID(), formatKey(random.IntN(keyCount))
		state.PublishKeys()
		expected, _ := state.GetValue([]byte(key))
		actual, _ := view.BeginRead(id).GetValue([]byte(key))
		require.Equal(t, expected, actual)
		checksum := computeChecksum()
		switch choice := random.IntN(1000); {
		case choice == 0:
			state.Close()
		case choice < 150:
			advanceBy(state, 300*time.Millisecond)
		case choice < 400:
			state.RunMaintenance()
		case choice < 550:
			applyCommand(t, state, newDel(key))
		case choice < 650:
			applyCommand(t, state, newDebit(key, 1, formatKey(step)))
		default:
			applyCommand(t, state, newSet(key, strings.Repeat("7", 1<<(4*random.IntN(4))), time.Duration(random.IntN(3))*time.Second))
		}
		require.True(t, !view.IsUnchanged() || checksum == computeChecksum(), "step %d", step)
	}
}

func TestSharedMemoryIsFreedWhileAViewMapsIt(t *testing.T) {
	const keyCount, valueSize = 20_000, 200
	file, err := shm.CreateSparseFile("test", SharedMemorySize)
	require.NoError(t, err)
	defer file.Close()
	measureSize := func() int64 {
		var status unix.Stat_t
		require.NoError(t, unix.Fstat(file.Descriptor, &status))
		return status.Blocks * 512
	}
	state, view := NewSeededState(1), NewView(shm.SparseFile{Descriptor: file.Descriptor, Access: shm.ReadOnly})
	defer view.Close()
	state.ShareKeys(NewArena(file))
	fillState(t, state, 0, keyCount, strings.Repeat("v", valueSize), 0)
	id := state.GetTableID()
	state.PublishKeys()
	for number := range keyCount {
		checkValue(t, view.BeginRead(id), formatKey(number), strings.Repeat("v", valueSize))
	}
	require.InEpsilon(t, state.GetMemoryUsage(), measureSize(), 0.1)
	for number := range keyCount {
		applyCommand(t, state, newDel(formatKey(number)))
	}
	require.Less(t, measureSize(), int64(keyCount*valueSize/4))
	state.Close()
	require.Zero(t, measureSize())
	require.Nil(t, view.BeginRead(id))
}
