package kv

import (
	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// ExactRetentionVersion is the feature version that Command.HasExactRetention needs.
const ExactRetentionVersion = raft.FeatureVersionRegistry

// GetRequiredVersion returns the feature version from which every member of a shard can apply
// command, a value of AppendCommand. No shard accepts an operation that is not listed here.
func GetRequiredVersion(command []byte) raft.FeatureVersion {
	reader := wire.NewReader(command)
	switch Op(reader.ReadBounded(uint64(opLimit))) {
	case OpSet, OpMSet, OpDel, OpDelIfEq, OpIncrBy, OpExpire, OpPersist, OpDebit, OpCredit:
		return raft.FeatureVersionBase
	case opExactDebit, opExactCredit:
		return ExactRetentionVersion
	default:
		return raft.NewestFeatureVersion + 1
	}
}
