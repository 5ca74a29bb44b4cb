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

// After a reboot, a sealed directory may be a rolled-back volume. An earlier lock would end the node's own
// promise, and it could lead in its old membership before the current members have contacted it.
func TestSealYieldsNoEarlierLockAfterReboot(t *testing.T) {
	node := newMemoryNode(t, 1)
	require.NoError(t, node.runWorkload(1))
	node.executor.runUntilIdle()
	state := node.store.log.state
	state.Promise = raft.PromiseRecord{Leader: 1, Term: state.Term, Duration: time.Second, Lock: node.store.GetLockID()}
	require.NoError(t, node.appendWrite(&raft.Write{State: state}))
	node.stopCleanly()
	node.memory.Reboot()
	require.NoError(t, node.restartIntact())
	require.Equal(t, state.Promise, node.store.GetHardState().Promise)
	require.Empty(t, node.store.ListEarlierLocks())
}
