package replica

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

func (n *testNode) divergeState() {
	n.options.OnFatal = func(err error) { require.ErrorContains(n.t, err, "the state has diverged") }
	command := kv.Command{Op: kv.OpIncrBy, Keys: [][]byte{[]byte("key")}, Amount: 1}
	require.NoError(n.t, n.GetState().ApplyCommand(kv.AppendCommand(nil, &command), new(kv.Result)))
}

func TestDivergedFollowerOfIdleShardStopsWithinThreeHeartbeats(t *testing.T) {
	shard, leader := startShardWithLeader(t)
	shard[2].divergeState()
	runShard(shard, 3*leader.options.Timing.HeartbeatInterval)
	require.True(t, shard[2].HasFailed())
	require.True(t, leader.CheckLease())
}

// The follower diverges during a sync, so it sends its hash before an append can make it stop.
func TestLeaderReportsDivergedFollowerAndIndex(t *testing.T) {
	shard, leader := startShardWithLeader(t)
	var log strings.Builder
	leader.options.Logger = slog.New(slog.NewTextHandler(&log, nil))
	appliedIndex := leader.GetStatus().AppliedIndex
	setJobDurations(shard, 2*writeInterval)
	require.NoError(t, leader.proposeValue())
	runShard(shard, writeInterval)
	shard[2].divergeState()
	runShard(shard, 3*leader.options.Timing.HeartbeatInterval)

	require.Equal(t, []Divergence{{Peer: 3, Index: appliedIndex}}, leader.GetStatus().Divergences)
	require.Contains(t, log.String(), fmt.Sprintf(`"the state of a follower differs from the leader's" peer=3 index=%d `, appliedIndex))
}
