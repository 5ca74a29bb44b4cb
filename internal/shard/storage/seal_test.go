package storage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

func (n *testNode) stopCleanly() {
	n.executor.runUntilIdle()
	require.NoError(n, n.store.SealDirectory())
	n.stopNode()
}

func TestAttributeChangesAfterCleanStopCauseNoRecovery(t *testing.T) {
	for _, script := range []string{"chmod -R g+rwX node", "chgrp -R $(id -g) node", "touch node/*", "mkdir links; ln node/* links"} {
		t.Run(script, func(t *testing.T) {
			t.Parallel()
			node := newRealNode(t)
			node.stopCleanly()
			// File times advance once per kernel tick.
			time.Sleep(20 * time.Millisecond)
			node.runScript(script)
			require.NoError(t, node.restartIntact())
			// The stamps must be valid again for a start after a crash.
			node.stopNode()
			require.NoError(t, node.restartIntact())
		})
	}
}

func TestPowerLossWhileSealingOrUnsealingCausesNoRecovery(t *testing.T) {
	for seed := range uint64(300) {
		memory := vfs.NewMemory(seed)
		node := newNode(t, seed, memory, "node")
		require.NoError(t, node.runWorkload(10))
		node.executor.runUntilIdle()
		memory.StopAtOperation(1 + int(seed%30))
		if node.store.SealDirectory() == nil {
			require.NoError(t, node.store.Close())
			memory.ChangeAttributes("node")
			if err := node.restartIntact(); err != nil {
				require.ErrorIs(t, err, vfs.ErrProcessEnded)
			}
		}
		if seed/30%2 == 0 {
			// The next start finds timestamps that were never synced.
			memory.Kill()
			require.NoError(t, node.restartIntact())
		}
		memory.Crash()
		require.NoError(t, node.restartIntact())
	}
}

// writeLeaderPromise stores the promise of a leader that holds the current lock, and returns that lock.
func (n *testNode) writeLeaderPromise() raft.LockID {
	require.NoError(n, n.runWorkload(1))
	n.executor.runUntilIdle()
	state := n.store.log.state
	state.Promise = raft.PromiseRecord{Leader: 1, Term: state.Term, Duration: time.Second, Lock: n.store.GetLockID()}
	require.NoError(n, n.appendWrite(&raft.Write{State: state}))
	return state.Promise.Lock
}

func TestCleanStopProvesEndOfLeaderAcrossReboots(t *testing.T) {
	node := newMemoryNode(t, 1)
	lock := node.writeLeaderPromise()
	for range 2 {
		node.stopCleanly()
		node.memory.Reboot()
		require.NoError(t, node.restartIntact())
		require.Equal(t, lock, node.store.GetHardState().Promise.Lock)
		require.Equal(t, []raft.LockID{lock}, node.store.ListEarlierLocks())
	}
	node.stopCleanly()
	node.writeLeaderPromise()
	node.memory.Reboot()
	require.NoError(t, node.restartIntact())
	require.Empty(t, node.store.ListEarlierLocks())
}

// After the first reboot the directory could be a block-level copy, whose original still leads.
func TestCleanStopProvesNothingAboutUnknownLeaderProcess(t *testing.T) {
	node := newMemoryNode(t, 1)
	lock := node.writeLeaderPromise()
	for range 2 {
		node.memory.Reboot()
		require.NoError(t, node.restartIntact())
		require.NotContains(t, node.store.ListEarlierLocks(), lock)
		node.stopCleanly()
	}
}
