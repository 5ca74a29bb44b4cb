package backup

import (
	"context"
	"io"
	"os"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// AssembleBackup returns a temporary backup of the states that loadState fills, and completes the elements of manifest.Shards, which may have Slots.
// Its shard files are unlinked files in directory, so that no unencrypted data outlasts the process.
func AssembleBackup(ctx context.Context, directory string, manifest *Manifest, concurrency int, loadState func(context.Context, int, *kv.State) error) (*Backup, error) {
	slotMap, err := manifest.buildSlotMap()
	if err != nil {
		return nil, err
	}
	b, statesSlots := &Backup{Manifest: manifest, slotMap: slotMap, unlinkedFiles: make([]*os.File, len(manifest.Shards))}, manifest.statesSlots()
	return b, runForShards(ctx, slot.ListShards(len(manifest.Shards)), concurrency, func(ctx context.Context, shard int) error {
		state := kv.NewState()
		defer state.Close()
		if err := loadState(ctx, shard, state); err != nil {
			return err
		}
		file, err := vfs.CreateUnlinkedFile(directory)
		if err != nil {
			return err
		}
		b.unlinkedFiles[shard] = file
		return streamState(state, state.GetTime(), func(input io.Reader) (err error) {
			summary, err := (&recordChecker{slots: slotMap.GetSlots(shard), skipsOtherSlots: statesSlots}).summarizeShard(ctx, io.TeeReader(input, file))
			summary.Slots = manifest.Shards[shard].Slots
			manifest.Shards[shard] = summary
			return err
		})
	})
}

// getFilePath returns a path that opens the file of shard until Close.
func (b *Backup) getFilePath(shard int) string {
	if b.unlinkedFiles != nil {
		return vfs.GetDescriptorPath(b.unlinkedFiles[shard])
	}
	return getShardPath(b.Directory, shard)
}

// Close frees the files of AssembleBackup.
func (b *Backup) Close() {
	for _, file := range b.unlinkedFiles {
		file.Close()
	}
}
