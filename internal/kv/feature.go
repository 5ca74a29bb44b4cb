package kv

import (
	"github.com/bellhaven-pay/leasekv/internal/raft"
	"github.com/bellhaven-pay/leasekv/internal/wire"
)

// GetRequiredVersion returns the feature version from which every member of a shard can apply
// command, a value of AppendCommand. No shard accepts an operation that is not listed here.
func GetRequiredVersion(command []byte) raft.FeatureVersion {
	reader := wire.NewReader(command)
	switch Op(reader.ReadBounded(uint64(opLimit))) {
	case OpSet, OpMSet, OpDel, OpDelIfEq, OpIncrBy, OpExpire, OpPersist, OpDebit, OpCredit:
		return raft.FeatureVersionBase
	default:
		return raft.NewestFeatureVersion + 1
	}
}
