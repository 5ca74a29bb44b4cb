package kv

import (
	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// ExactRetentionVersion is the feature version that Command.HasExactRetention needs.
const ExactRetentionVersion = raft.FeatureVersionRegistry

// GetRequiredVersion returns the feature version from which every member of a shard can apply
// command, a value of AppendCommand. For an unknown operation it returns a version that no shard has.
func GetRequiredVersion(command []byte) raft.FeatureVersion {
	reader := wire.NewReader(command)
	encodedOp := readOp(&reader)
	if encodedOp == OpTransaction {
		return getTransactionVersion(command)
	}
	if baseOp := baseOps[encodedOp]; baseOp != 0 {
		return max(getOperation(baseOp).version, ExactRetentionVersion)
	}
	if operation := getOperation(encodedOp); operation.execute != nil {
		return operation.version
	}
	return raft.NewestFeatureVersion + 1
}
