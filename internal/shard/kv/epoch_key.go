package kv

import (
	"github.com/cespare/xxhash/v2"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// ComputeEpochKey returns the Stamp.EpochKey of shard in epoch.
func ComputeEpochKey(history raft.History, epoch raft.Epoch, shard int) uint64 {
	key := wire.AppendUint(wire.AppendUint(make([]byte, 0, 64), history.Origin), history.EpochID)
	return xxhash.Sum64(wire.AppendUint(wire.AppendUint(key, epoch), shard))
}
