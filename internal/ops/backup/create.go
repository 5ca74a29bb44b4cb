package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/sys/hostmemory"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// fileMode keeps the keys and values from other users.
const fileMode = 0o600

// Options holds what all operations on a cluster need.
type Options struct {
	Client *adminclient.Client
	Logger *slog.Logger
	// Concurrency is the number of shards whose data is copied at a time.
	Concurrency int
	// OmitsSealedIDs makes TakeCut copy less. Its files then serve only Cut.ConsumeCopy.
	OmitsSealedIDs bool
	// OnShardCopied, if not nil, is called concurrently, once for each shard.
	OnShardCopied func()
}

func (o Options) reportCopy() {
	if o.OnShardCopied != nil {
		o.OnShardCopied()
	}
}

// CreateBackup writes a backup to directory, which must be new or empty. After an error it removes
// what it has written, except that ErrConfigurationLost accompanies a manifest. If the process is killed, the directory has no manifest.
func CreateBackup(ctx context.Context, options Options, directory string) (*Manifest, error) {
	cluster := options.Client.GetCluster()
	manifest := &Manifest{
		FormatVersion: formatVersion, ClusterID: cluster.ID, StartTime: time.Now().UTC().Truncate(time.Second),
	}
	marker, err := claimDirectory(directory)
	if err != nil {
		return nil, err
	}
	defer marker.Close()
	if err = manifest.addShards(ctx, options, directory); err == nil {
		err = manifest.addConfiguration(ctx, options)
	}
	isConfigurationLost := errors.Is(err, ErrConfigurationLost)
	if err == nil || isConfigurationLost {
		err = publishManifest(marker, manifest)
	}
	if err != nil {
		return nil, errors.Join(err, removeBackup(directory))
	} else if isConfigurationLost {
		return manifest, ErrConfigurationLost
	}
	return manifest, nil
}

// addShards writes the shard files.
func (m *Manifest) addShards(ctx context.Context, options Options, directory string) error {
	cut, err := TakeCut(ctx, options, directory)
	if err != nil {
		return err
	}
	defer cut.Close()
	m.Origin, m.CutTimestamp, m.Shards = cut.Origin, cut.Timestamp, make([]ShardSummary, cut.CountShards())
	if m.CutTimestamp != 0 {
		m.FormatVersion = cutFormatVersion
	}
	hasSlotTable := slices.ContainsFunc(cut.downloads, func(download shardDownload) bool { return download.hasSlotTable })
	limits, _ := hostmemory.NewReader("/").ReadLimits() // Without them, Concurrency is the only limit.
	memory := newReplayMemory(limits)
	return runForShards(ctx, slot.ListShards(len(m.Shards)), options.Concurrency, func(ctx context.Context, shard int) (err error) {
		if m.Shards[shard], err = cut.completeShardFile(ctx, shard, memory); hasSlotTable {
			m.Shards[shard].Slots = cut.GetSlots(shard).String()
		}
		return err
	})
}

// claimDirectory creates the file that marks the backup as incomplete and excludes a second one.
func claimDirectory(directory string) (*os.File, error) {
	if err := vfs.CreateDirectory(directory); err != nil {
		return nil, err
	}
	marker, err := os.OpenFile(filepath.Join(directory, incompleteName), os.O_WRONLY|os.O_CREATE|os.O_EXCL, fileMode)
	if errors.Is(err, fs.ErrExist) {
		return nil, fmt.Errorf("%s holds a backup that is in progress or was interrupted", directory)
	} else if err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if name := entry.Name(); name != incompleteName && name != "lost+found" {
			err = fmt.Errorf("the output directory %s must be new or empty, but contains %q", directory, name)
			break
		}
	}
	if err != nil {
		return nil, errors.Join(err, marker.Close(), os.Remove(marker.Name()))
	}
	return marker, nil
}

// publishManifest completes the backup with one rename. The shard files are already synced.
func publishManifest(marker *os.File, manifest *Manifest) error {
	data, err := formatManifest(manifest)
	if err != nil {
		return err
	}
	if _, err := marker.Write(data); err != nil {
		return err
	}
	directory := filepath.Dir(marker.Name())
	if err := errors.Join(marker.Sync(), vfs.SyncDirectory(directory), vfs.SyncDirectory(filepath.Join(directory, ".."))); err != nil {
		return err
	}
	if err := os.Rename(marker.Name(), filepath.Join(directory, manifestName)); err != nil {
		return err
	}
	return vfs.SyncDirectory(directory)
}

// removeBackup removes the manifest first and the marker last.
func removeBackup(directory string) error {
	if err := os.RemoveAll(filepath.Join(directory, manifestName)); err != nil {
		return err
	}
	if err := RemoveShardFiles(directory); err != nil {
		return err
	}
	return os.RemoveAll(filepath.Join(directory, incompleteName))
}

// RemoveShardFiles removes what TakeCut has written to directory.
func RemoveShardFiles(directory string) error {
	names, err := fs.Glob(os.DirFS(directory), "shard-[0-9][0-9][0-9][0-9][0-9].*")
	for _, name := range names {
		err = errors.Join(err, os.Remove(filepath.Join(directory, name)))
	}
	return err
}
