package backup

import (
	"context"
	"io"
	"os"
	"sync"

	"github.com/bellhaven-pay/leasekv/internal/cluster/shardfile"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// AssembleBackup returns a temporary backup of the states that loadState fills, and completes the elements of manifest.Shards, which may have Slots.
// Its shard files are sections of concurrency unlinked files in directory, so that no unencrypted data outlasts the process.
func AssembleBackup(ctx context.Context, directory string, manifest *Manifest, concurrency int, loadState func(context.Context, int, *kv.State) error) (*Backup, error) {
	slotMap, err := manifest.buildSlotMap()
	if err != nil {
		return nil, err
	}
	b, statesSlots := &Backup{Manifest: manifest, slotMap: slotMap, scratchDirectory: directory, sections: make([]fileSection, len(manifest.Shards))}, manifest.statesSlots()
	idleFiles := make(chan *os.File, len(manifest.Shards))
	var mutex sync.Mutex
	return b, runForShards(ctx, slot.ListShards(len(manifest.Shards)), concurrency, func(ctx context.Context, shard int) error {
		state := NewState(directory)
		defer state.Close()
		if err := loadState(ctx, shard, state); err != nil {
			return err
		}
		mutex.Lock()
		manifest.CutTimestamp = max(manifest.CutTimestamp, state.GetTimestamp())
		mutex.Unlock()
		file, err := acquireFile(idleFiles, directory)
		if err != nil {
			return err
		}
		defer func() { idleFiles <- file }()
		offset, err := file.Seek(0, io.SeekCurrent)
		if b.sections[shard] = (fileSection{file, offset}); err != nil {
			return err
		}
		return streamState(state, shardfile.Header{LogTime: state.GetTime()}, func(input io.Reader) (err error) {
			summary, err := (&recordChecker{slots: slotMap.GetSlots(shard), skipsOtherSlots: statesSlots}).summarizeShard(ctx, io.TeeReader(input, file))
			summary.Slots = manifest.Shards[shard].Slots
			manifest.Shards[shard] = summary
			return err
		})
	})
}

// fileSection is the start of a shard file in an unlinked file. The manifest has its size.
type fileSection struct {
	file   *os.File
	offset int64
}

func acquireFile(idleFiles <-chan *os.File, directory string) (*os.File, error) {
	select {
	case file := <-idleFiles:
		return file, nil
	default:
		return vfs.CreateUnlinkedFile(directory)
	}
}

// openShardFile needs no further descriptor for a result of AssembleBackup.
func (b *Backup) openShardFile(shard int) (io.ReadCloser, error) {
	if b.sections == nil {
		return os.Open(getShardPath(b.Directory, shard))
	}
	return io.NopCloser(io.NewSectionReader(b.sections[shard].file, b.sections[shard].offset, b.Manifest.Shards[shard].Size)), nil
}

// Close frees the files of AssembleBackup.
func (b *Backup) Close() {
	for _, section := range b.sections {
		section.file.Close()
	}
}
