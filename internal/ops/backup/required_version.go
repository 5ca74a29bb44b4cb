package backup

import (
	"fmt"

	"github.com/bellhaven-pay/leasekv/internal/cluster/shardfile"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// findRequiredVersion returns the feature version that a node must support to hold the backup.
func (b *Backup) findRequiredVersion() (version raft.FeatureVersion, err error) {
	if b.Manifest.Configuration != nil {
		version = raft.FeatureVersionConfiguration
	}
	if b.Manifest.CutTimestamp != 0 {
		return raft.FeatureVersionCuts, nil
	}
	for _, shard := range b.findShards(slot.NewFullSet()) {
		fileVersion, err := b.readRequiredVersion(shard)
		if err != nil {
			return 0, fmt.Errorf("read shard %d of the backup: %w", shard, err)
		}
		version = max(version, fileVersion)
	}
	return version, nil
}

func (b *Backup) readRequiredVersion(shard int) (raft.FeatureVersion, error) {
	file, err := b.openShardFile(shard)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	reader, err := shardfile.NewReader(file)
	if err != nil {
		return 0, err
	}
	chunk, err := reader.ReadChunk()
	if err != nil {
		return 0, err
	}
	return kv.FindSnapshotVersion(chunk)
}
