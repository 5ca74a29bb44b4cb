package backup

import (
	"context"
	"errors"
	"io"
	"os"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

// AssembleBackup returns a temporary backup of the states that loadState fills, and completes the elements of manifest.Shards, which may have Slots.
// It writes only the shard files to directory, and does not sync them.
func AssembleBackup(ctx context.Context, directory string, manifest *Manifest, concurrency int, loadState func(context.Context, int, *kv.State) error) (*Backup, error) {
	slotMap, err := manifest.buildSlotMap()
	if err != nil {
		return nil, err
	}
	b, statesSlots := &Backup{Directory: directory, Manifest: manifest, slotMap: slotMap}, manifest.statesSlots()
	return b, runForShards(ctx, slot.ListShards(len(manifest.Shards)), concurrency, func(ctx context.Context, shard int) error {
		state := kv.NewState()
		defer state.Close()
		if err := loadState(ctx, shard, state); err != nil {
			return err
		}
		file, err := os.OpenFile(getShardPath(directory, shard), os.O_WRONLY|os.O_CREATE|os.O_EXCL, fileMode)
		if err != nil {
			return err
		}
		err = streamState(state, state.GetTime(), func(input io.Reader) (err error) {
			summary, err := (&recordChecker{slots: slotMap.GetSlots(shard), skipsOtherSlots: statesSlots}).summarizeShard(ctx, io.TeeReader(input, file))
			summary.Slots = manifest.Shards[shard].Slots
			manifest.Shards[shard] = summary
			return err
		})
		return errors.Join(err, file.Close())
	})
}
