package kv

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func TestExactlyTheKnownOperationsHaveASupportedFeatureVersion(t *testing.T) {
	for op := range opLimit + 2 {
		isSupported := GetRequiredVersion(AppendCommand(nil, &Command{Op: op})) <= raft.NewestFeatureVersion
		require.Equal(t, op >= OpSet && op < opLimit, isSupported, "operation %d", op)
	}
}
