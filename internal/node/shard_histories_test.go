package node

import (
	"os"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/identity"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// ReadFirstStoredEpoch returns the epoch of shard 0 in the file of a shardHistories, or 0.
func ReadFirstStoredEpoch(path string) raft.Epoch {
	data, _ := os.ReadFile(path)
	reader := wire.NewReader(data)
	reader.ReadUint() // recordVersion
	return identity.ReadHistory(&reader).Epoch
}
