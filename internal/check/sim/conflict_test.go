package sim

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// uncheckedWrite is a write that the checker does not know, because the surviving history lacks it.
type uncheckedWrite struct{ isAcknowledged bool }

func (*uncheckedWrite) PrepareApply() {}

func (w *uncheckedWrite) CompleteWrite(_ *kv.Result, err error) { w.isAcknowledged = err == nil }

// Three of five nodes commit writes. One of them reboots on a rolled-back volume, and continues with the other two.
func TestHoldersOfErasedWritesKeepThem(t *testing.T) {
	t.Parallel()
	for _, retainedLogSize := range []int{1, largeRetainedLogSize} {
		t.Run(fmt.Sprint(retainedLogSize), func(t *testing.T) {
			t.Parallel()
			runOnConvergedShard(t, func(s *settings) { s.NodeCount, s.RetainedLogSize = 5, retainedLogSize }, func(d *divergence) {
				holders, target := []*node{d.leader, d.followers[0]}, d.followers[1]
				image := target.captureMachineImage()
				d.partitionSide(d.followers[2:], never)
				holders[0].isForeign, holders[1].isForeign, target.isForeign = true, true, true
				for index := range 10 {
					command, waiter := newSetCommand(fmt.Sprint("erased-", index), []byte("1")), &uncheckedWrite{}
					d.leader.postTask(func() {
						require.NoError(t, d.leader.process.replica.ProposeCommand(kv.AppendCommand(nil, &command), waiter))
					})
					require.True(t, d.runUntil(d.scaleTimeout(1), func() bool { return waiter.isAcknowledged }))
				}
				target.endProcess(exitPowerLoss, d.scaleTimeout(0.1))
				target.rollBackMachine(image)
				target.isForeign = false
				d.healLinks()
				d.partitionSide(holders, never)
				d.runFor(d.scaleTimeout(2.5))
				d.scheduleWrites(drawElement(d.random, 0, 100), d.scaleTimeout(1))
				d.runFor(d.scaleTimeout(1.5))
				// The leader may see the hash of a holder before that holder sees the conflict.
				d.corrupted = holders[0]
				d.hasForked = true
				d.healLinks()
				for range 2 {
					d.runFor(d.scaleTimeout(2))
					for _, holder := range holders {
						_, found := holder.process.replica.GetState().GetValue([]byte("erased-0"))
						require.True(t, found && holder.process.replica.GetStatus().HasConflict, "seed %d, %v:%s", d.seed, holder, d.describeNodes())
						holder.endProcess(exitKill, 0)
					}
					require.False(t, slices.ContainsFunc(d.nodes, (*node).isServing))
				}
			})
		})
	}
}

// The third voter recovers from the diverged leader, while the intact follower is connected or paused.
func TestCopyOfDivergedLeaderDoesNotOutvoteIntactNode(t *testing.T) {
	t.Parallel()
	for _, retainedLogSize := range []int{1, largeRetainedLogSize} {
		runOnConvergedShard(t, func(s *settings) { s.NodeCount, s.RetainedLogSize, s.SnapshotLogSize = 3, retainedLogSize, 1<<30 }, func(d *divergence) {
			intact, third := d.followers[0], d.followers[1]
			third.endProcess(exitKill, d.scaleTimeout(0.1))
			third.disk.Wipe(dataDirectory)
			third.isDamaged = true
			d.applyOutsideLog(d.leader, unreadKey)
			process := intact.process
			d.runWhileCorrupted(d.scaleTimeout(0.3), nil)
			require.Same(t, process, intact.process)
			intact.pauseFor(d.scaleTimeout(0.6))
			require.False(t, d.runWhileCorrupted(d.scaleTimeout(2), func() bool { return intact.process != process || d.leader.isServing() }))
		})
	}
}

func TestConvergenceWaitsForTheEndOfASuspectedRollback(t *testing.T) {
	t.Parallel()
	suspectedRollbackCount := 0
	runOnConvergedShard(t, func(s *settings) { s.NodeCount = 3 }, func(d *divergence) {
		target := d.followers[0]
		image := target.disk.CaptureImage(dataDirectory)
		d.scheduleWrites(1, d.scaleTimeout(0.1))
		d.runFor(d.scaleTimeout(0.5))
		target.endProcess(exitPowerLoss, 0)
		target.disk.RestoreCopy(dataDirectory, image, vfs.CopyOptions{IsInPlace: true, SkipsEqualFiles: true})
		target.isDamaged = true
		if d.runUntil(d.scaleTimeout(1), target.isLoaded) && target.process.replica.GetStatus().IsRollbackSuspected {
			suspectedRollbackCount++
		}
		d.checkConvergence()
		require.False(t, target.process.replica.GetStatus().IsRollbackSuspected, "seed %d", d.seed)
	})
	require.Positive(t, suspectedRollbackCount)
}
