// Package export writes the keys and the open holds of a running cluster or an archive to CSV files. It reads a snapshot of each shard, so
// the keys of one authorization are of one moment, and no key is repeated after a failover.
package export

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/migrate"
	"github.com/bellhaven-pay/leasekv/internal/migrate/csvfile"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// Options configures WriteFile.
type Options struct {
	Source
	// Concurrency is the number of shards that are exported at a time.
	Concurrency int
	// Resumes keeps the shards of an interrupted export, which saves their time. It is off because they
	// lack later writes; turn it on if the export need only be as new as that run (journal/import-export.md).
	Resumes bool
}

// Summary describes an export, or the part of one shard.
type Summary struct {
	ClusterID string         `json:"cluster_id"`
	Origin    raft.HistoryID `json:"origin_id"`
	// StartTime precedes every write that the export lacks.
	StartTime time.Time `json:"start_time"`
	KeyCount  int64     `json:"key_count"`
	HoldCount int64     `json:"hold_count"`
	// SlotRuns is the slot table of a part. Its rows are those of the served slots.
	SlotRuns []kv.SlotRun `json:"slot_runs,omitempty"`
}

type exporter struct {
	Options
	// directory holds the rows and the Summary of each finished shard.
	directory  string
	shardCount int
}

const holdExtension = "holds.csv"

// GetHoldPath returns the path of the file with the holds of the export at path.
func GetHoldPath(path string) string { return strings.TrimSuffix(path, ".csv") + "." + holdExtension }

// WriteFile creates the file at path, after that of GetHoldPath, once they are complete and verified.
func WriteFile(ctx context.Context, options Options, path string) (Summary, error) {
	e := exporter{Options: options, directory: path + ".partial"}
	joinedPath := filepath.Join(e.directory, "joined.csv")
	// Only a run that has ended between its two renames leaves the joined keys without the joined holds.
	hasOwnHoldFile := func() bool {
		return hasFile(joinedPath) && !hasFile(GetHoldPath(joinedPath)) && hasFile(GetHoldPath(path))
	}
	for _, outputPath := range []string{path, GetHoldPath(path)} {
		if hasFile(outputPath) && (outputPath == path || !hasOwnHoldFile()) {
			return Summary{}, fmt.Errorf("the output file %s already exists", outputPath)
		}
	}
	lock, err := e.lockDirectory()
	if err != nil {
		return Summary{}, err
	}
	defer lock.Close()
	if hasOwnHoldFile() {
		if err := os.Rename(GetHoldPath(path), GetHoldPath(joinedPath)); err != nil {
			return Summary{}, err
		}
	}
	parts, err := e.exportAllSlots(ctx)
	e.shardCount = len(parts)
	if err != nil && !e.isLive {
		return Summary{}, errors.Join(err, e.removeParts())
	} else if err != nil {
		return Summary{}, fmt.Errorf("%w\nthe export is incomplete; --resume continues it from %s", err, e.directory)
	}
	total, err := sumParts(parts)
	if err == nil {
		err = errors.Join(e.joinParts(GetHoldPath(joinedPath), csvfile.HoldHeader, holdExtension), e.joinParts(joinedPath, csvfile.ExportHeader, "csv"))
	}
	if err == nil {
		err = verifyFile(ctx, joinedPath, total.KeyCount)
	}
	if err != nil {
		return total, fmt.Errorf("%w\ndelete %s to export every shard again", err, e.directory)
	}
	if err := os.Rename(GetHoldPath(joinedPath), GetHoldPath(path)); err != nil {
		return total, err
	}
	if err := os.Rename(joinedPath, path); err != nil {
		return total, err
	}
	if err := vfs.SyncDirectory(filepath.Dir(path)); err != nil {
		return total, err
	}
	return total, e.removeParts()
}

func hasFile(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

func (e exporter) removeParts() (err error) {
	for shard := range e.shardCount {
		err = errors.Join(err, os.RemoveAll(e.getPath(shard, "json")), os.RemoveAll(e.getPath(shard, "csv")), os.RemoveAll(e.getPath(shard, holdExtension)))
	}
	_ = os.Remove(e.directory) // It stays if it holds other files.
	return err
}

func (e exporter) lockDirectory() (*os.File, error) {
	if err := os.Mkdir(e.directory, 0o700); err != nil && !errors.Is(err, os.ErrExist) {
		return nil, err
	}
	lock, err := os.Open(e.directory)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s, which another export may be using: %w", e.directory, err), lock.Close())
	}
	return lock, nil
}

func (e exporter) getPath(shard int, extension string) string {
	return filepath.Join(e.directory, fmt.Sprintf("shard-%05d.%s", shard, extension))
}

// exportShard writes the rows of shard, unless an earlier run has and mayResume is true.
func (e exporter) exportShard(ctx context.Context, shard int, mayResume bool) (part Summary, err error) {
	clusterID, summaryPath := e.clusterID, e.getPath(shard, "json")
	if mayResume {
		// A part of release 0.4.0 or of an archive has no SlotRuns, so its rows may repeat those of another part.
		if err := migrate.LoadState(summaryPath, &part); err != nil || part.ClusterID == clusterID && len(part.SlotRuns) > 0 {
			return part, err
		}
	}
	if err := os.RemoveAll(summaryPath); err != nil {
		return part, err
	}
	part = Summary{ClusterID: clusterID}
	if err := writeSynced(e.getPath(shard, "csv"), func(output io.Writer) error { return e.writeRows(ctx, shard, output, &part) }); err != nil {
		return part, err
	}
	return part, migrate.SaveState(summaryPath, part)
}

func (e exporter) writeRows(ctx context.Context, shard int, keyOutput io.Writer, part *Summary) error {
	return writeSynced(e.getPath(shard, holdExtension), func(holdOutput io.Writer) error {
		rows := newRowWriter(keyOutput, holdOutput, part)
		if err := e.writeShard(ctx, shard, e.getPath(shard, "lkv"), rows); err != nil {
			return err
		}
		return rows.flushRows()
	})
}

func sumParts(parts []Summary) (total Summary, err error) {
	total = Summary{ClusterID: parts[0].ClusterID, Origin: parts[0].Origin, StartTime: parts[0].StartTime}
	for shard, part := range parts {
		if part.Origin != total.Origin {
			return total, fmt.Errorf("shards 0 and %d were exported from different inits or restores", shard)
		}
		if part.StartTime.Before(total.StartTime) {
			total.StartTime = part.StartTime
		}
		total.KeyCount, total.HoldCount = total.KeyCount+part.KeyCount, total.HoldCount+part.HoldCount
	}
	return total, nil
}

func (e exporter) joinParts(path, header, extension string) error {
	return writeSynced(path, func(output io.Writer) error {
		_, err := io.WriteString(output, header)
		for shard := 0; shard < e.shardCount && err == nil; shard++ {
			err = copyFile(output, e.getPath(shard, extension))
		}
		return err
	})
}

func copyFile(output io.Writer, path string) error {
	input, err := os.Open(path)
	if err != nil {
		return err
	}
	defer input.Close()
	_, err = io.Copy(output, input)
	return err
}

func writeSynced(path string, write func(io.Writer) error) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	buffered := bufio.NewWriterSize(file, 256<<10)
	if err := write(buffered); err != nil {
		return err
	}
	return errors.Join(buffered.Flush(), file.Sync())
}

// verifyFile reads the file as an import does, which checks the checksum of each row.
func verifyFile(ctx context.Context, path string, expectedCount int64) error {
	rowCount, err := csvfile.CountExportedRows(ctx, path)
	if err == nil && rowCount != expectedCount {
		err = fmt.Errorf("%s has %d rows, but the shards have %d keys", path, rowCount, expectedCount)
	}
	return err
}
