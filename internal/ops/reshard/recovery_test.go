package reshard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
)

func TestSeedWithoutATableIsDisabled(t *testing.T) {
	recorded := &configuration.Document{Shards: []configuration.Shard{{SlotVersion: 1}}}
	for _, document := range []*configuration.Document{nil, {Shards: make([]configuration.Shard, 1)}, recorded} {
		for keyCount := range 2 {
			var seed Seed
			seed.Status.KeyCount = keyCount
			require.Equal(t, document != recorded || keyCount > 0, selectDisabledSlots(document, 2, seed).String() == "0-8191")
		}
	}
}
