package reconciler

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
)

func TestCallBeginsAgainWhenAShardIsAddedStartedOrRetired(t *testing.T) {
	started, starting := configuration.Shard{SlotVersion: 1}, configuration.Shard{}
	lists := [][]configuration.Shard{{started}, {started, starting}, {started, started}}
	for previousIndex, previous := range lists {
		for currentIndex, current := range lists {
			actual := haveShardsChanged(&configuration.Document{Shards: previous}, &configuration.Document{Shards: current})
			require.Equal(t, previousIndex != currentIndex, actual, "from list %d to list %d", previousIndex, currentIndex)
		}
	}
}
