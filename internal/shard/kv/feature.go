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
	switch encodedOp {
	case OpTransaction:
		return getTransactionVersion(command)
	case OpMoveStep:
		return getMoveStepVersion(command)
	case opUnixExpiry:
		return UnixExpiryVersion
	default:
	}
	if baseOp := baseOps[encodedOp]; baseOp != 0 {
		return max(getOperation(baseOp).version, ExactRetentionVersion)
	}
	if operation := getOperation(encodedOp); operation.execute != nil {
		return operation.version
	}
	return raft.NewestFeatureVersion + 1
}
