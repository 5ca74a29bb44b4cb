package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

func runDivergence(t *testing.T, adjustSettings func(*settings), scenario func(*divergence)) {
	runOnConvergedShard(t, adjustSettings, func(d *divergence) {
		scenario(d)
		d.checkRepair()
	})
}

func runOnConvergedShard(t *testing.T, adjustSettings func(*settings), scenario func(*divergence)) {
	runOnConvergedShardWith(t, serviceModes, adjustSettings, scenario)
}

func runOnConvergedShardWith(t *testing.T, modes []Options, adjustSettings func(*settings), scenario func(*divergence)) {
	for _, options := range modes {
		for seed := range uint64(30) {
			settings := drawSettings(seed)
			adjustSettings(&settings)
			c := newCluster(seed, settings, options)
			violation := c.catchViolation(func() {
				c.initializeShard()
				c.checkConvergence()
				scenario(newDivergence(c))
			})
			c.closeNodes()
			require.Nil(t, violation, "%+v", options)
		}
	}
}

func TestDivergedNodeServesNothingAndRebuildsItself(t *testing.T) {
	t.Parallel()
	for name, scenario := range map[string]func(*divergence){
		"leader": (*divergence).divergeLeader, "follower": (*divergence).divergeFollower,
		"elected follower": (*divergence).electDivergedFollower, "bit flip in a value": (*divergence).flipValueBit,
		"bit flip in a lookup": (*divergence).flipLookupBit,
	} {
		t.Run(name, func(t *testing.T) { runDivergence(t, func(*settings) {}, scenario) })
	}
}

// divergeAtNextWrite advances the log time of target without expiring anything, and writes a key with a TTL.
// The hashes differ only from that entry on, and every checksum stays valid.
func (d *divergence) divergeAtNextWrite(target *node) {
	d.beginCorruption(target)
	state, limit := target.process.replica.GetState(), d.committed[len(d.committed)-1].Time+raft.LogTime(time.Hour)
	for _, getExpiry := range []func() (raft.LogTime, bool){state.GetNextExpiry, state.GetNextRequestExpiry} {
		if expiry, found := getExpiry(); found {
			limit = min(limit, expiry)
		}
	}
	state.AdvanceTime(limit - 1)
	command := newSetCommand(unreadKey, []byte("1"))
	command.TTL = 2 * time.Hour
	d.sendToLeader(command)
}

// divergeWhileThirdVoterIsBehind returns the node that differs from the only other current voter, shortly before the third returns.
func (d *divergence) divergeWhileThirdVoterIsBehind(isLeaderDiverged, needsSnapshot bool) (target *node) {
	target, third := d.followers[0], d.followers[1]
	if isLeaderDiverged {
		target = d.leader
	}
	third.endProcess(exitKill, d.scaleTimeout(1.4))
	endTime := d.now + d.scaleTimeout(1.2)
	d.scheduleWrites(10, d.scaleTimeout(0.1))
	d.runFor(d.scaleTimeout(1))
	if needsSnapshot {
		d.compactLeaderLog()
	}
	d.runFor(endTime - d.now)
	d.divergeAtNextWrite(target)
	d.runWhileCorrupted(d.scaleTimeout(0.1), nil)
	return target
}

func configureShortLog(s *settings) {
	s.NodeCount, s.RetainedLogSize, s.SnapshotLogSize, s.SegmentSize, s.MinStoredLogSize = 3, 1, 1<<30, 2*vfs.BlockSize, 0
}

// The third voter needs a snapshot, so its hash would only repeat the leader's.
func TestShardWithoutAMajorityOfHashesServesNothingAndKeepsItsData(t *testing.T) {
	t.Parallel()
	for _, isLeaderDiverged := range []bool{false, true} {
		runDivergence(t, configureShortLog, func(d *divergence) {
			target := d.divergeWhileThirdVoterIsBehind(isLeaderDiverged, true)
			process := target.process
			require.False(t, d.runWhileCorrupted(d.scaleTimeout(2), func() bool {
				return target.process != process || d.leader.process.replica.GetStatus().LeaseRemaining > 0
			}))
			require.True(t, d.lacksMajorityOfHashes())
		})
	}
}

func TestVoterThatCatchesUpFromTheStoredLogOutvotesTheDivergedNode(t *testing.T) {
	t.Parallel()
	for _, isLeaderDiverged := range []bool{false, true} {
		runDivergence(t, configureShortLog, func(d *divergence) {
			target := d.divergeWhileThirdVoterIsBehind(isLeaderDiverged, false)
			process := target.process
			require.True(t, d.runWhileCorrupted(d.scaleTimeout(2), func() bool { return target.process != process }))
		})
	}
}

// The writes share an entry, and only the last one uses the corrupt record.
func TestRepliesBeforeCorruptionInOneEntryAreChecked(t *testing.T) {
	t.Parallel()
	runDivergence(t, func(*settings) {}, func(d *divergence) {
		d.beginCorruption(d.leader)
		value, _ := d.leader.process.replica.GetState().GetValue([]byte("x"))
		d.flipRandomBit(value)
		for _, key := range []string{"y", "counter", "x"} {
			d.sendToLeader(newSetCommand(key, []byte("1000000000000")))
		}
		d.runWhileCorrupted(d.scaleTimeout(0.15), nil)
	})
}
