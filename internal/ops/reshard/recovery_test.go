package reshard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func TestSeedWithoutATableIsDisabledOrRefused(t *testing.T) {
	recorded := &configuration.Document{Shards: []configuration.Shard{{SlotVersion: 1}}}
	for _, document := range []*configuration.Document{nil, {Shards: make([]configuration.Shard, 1)}, recorded} {
		for _, version := range []raft.FeatureVersion{raft.FeatureVersionMoves, raft.FeatureVersionCorrections} {
			for keyCount := range 2 {
				var seed Seed
				seed.Status.SupportedFeatureVersion, seed.Status.KeyCount = version, keyCount
				slots, err := selectDisabledSlots(document, 2, seed)
				isSupported := version == raft.FeatureVersionCorrections
				require.Equal(t, isSupported && (document != recorded || keyCount > 0), slots.String() == "0-8191")
				require.Equal(t, !isSupported && document != recorded, err != nil)
			}
		}
	}
}
