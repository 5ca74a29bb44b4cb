// Package export writes the keys and the open holds of a cut of a running cluster, or of an archive, to CSV files.
package export

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/migrate/csvfile"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/backup"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// Options configures WriteFile.
type Options struct {
	Source Source
	// Concurrency is the number of shards that are exported at a time.
	Concurrency int
}

// Summary describes an export.
type Summary struct {
	// StartTime precedes every write that the export lacks.
	StartTime           time.Time
	KeyCount, HoldCount int64
}

type exporter struct {
	Options
	// directory holds the copies of the shards, and both files until they are complete.
	directory string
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
	defer os.Remove(e.directory) // It stays if it holds other files.
	var summary Summary
	err = e.Source(ctx, e.directory, e.Concurrency, func(state clusterState) (err error) {
		summary, err = e.writeState(ctx, state, joinedPath)
		return err
	})
	if err = errors.Join(err, backup.RemoveShardFiles(e.directory)); err != nil {
		return Summary{}, errors.Join(err, os.RemoveAll(joinedPath), os.RemoveAll(GetHoldPath(joinedPath)))
	}
	if err := os.Rename(GetHoldPath(joinedPath), GetHoldPath(path)); err != nil {
		return summary, err
	}
	if err := os.Rename(joinedPath, path); err != nil {
		return summary, err
	}
	return summary, vfs.SyncDirectory(filepath.Dir(path))
}

// writeState writes and syncs the files at path and at its GetHoldPath.
func (e exporter) writeState(ctx context.Context, state clusterState, path string) (Summary, error) {
	files := &outputFiles{keys: outputFile{isVerified: true}}
	defer files.closeFiles()
	if err := errors.Join(files.holds.createFile(GetHoldPath(path), csvfile.HoldHeader), files.keys.createFile(path, csvfile.ExportHeader)); err != nil {
		return Summary{}, err
	}
	idleBuffers := make(chan *chunkBuffers, 2*runtime.GOMAXPROCS(0))
	for range cap(idleBuffers) {
		idleBuffers <- new(chunkBuffers)
	}
	err := adminclient.RunLimited(ctx, len(state.parts), e.Concurrency, func(ctx context.Context, index int) error {
		if err := writePart(ctx, state.parts[index], files, idleBuffers); err != nil {
			return fmt.Errorf("slots %v: %w", state.parts[index].slots, err)
		}
		return nil
	})
	if err != nil {
		return Summary{}, err
	}
	return Summary{StartTime: state.startTime, KeyCount: files.keys.itemCount.Load(), HoldCount: files.holds.itemCount.Load()}, files.syncFiles()
}

func hasFile(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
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
