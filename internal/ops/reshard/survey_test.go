package reshard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func TestMoveToLowerFeatureVersionIsRefused(t *testing.T) {
	newMove := func(source, target int) (move configuration.Move) {
		move.SourceShard, move.TargetShard = source, target
		return move
	}
	s := survey{featureVersions: map[int]raft.FeatureVersion{0: raft.FeatureVersionMoves, 1: raft.FeatureVersionCorrections, 2: raft.FeatureVersionCorrections}}
	require.NoError(t, s.checkFeatureVersions([]configuration.Move{newMove(0, 1), newMove(1, 2), newMove(2, 3)}))
	require.ErrorContains(t, s.checkFeatureVersions([]configuration.Move{newMove(1, 0)}), "shard 0 has feature version 4")
}
