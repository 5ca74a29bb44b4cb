// Package backup copies a running cluster into a directory, restores such a copy, and restarts a
// shard that has lost its majority. It reaches the nodes through the admin API. docs/backup.md
// describes the procedures, and docs/internals/formats.md the format.
package backup

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/textfile"
)

const (
	// Version 2 adds Manifest.Origin.
	oldestFormatVersion, formatVersion = 1, 2
	// configurationFormatVersion adds Manifest.Configuration.
	configurationFormatVersion = 3
	// cutFormatVersion adds Manifest.CutTimestamp.
	cutFormatVersion = 4

	manifestName = "manifest.json"
	// incompleteName is the name of the manifest until everything else is durable.
	incompleteName  = "INCOMPLETE"
	maxManifestSize = 16 << 20
)

// Manifest describes a complete backup.
type Manifest struct {
	FormatVersion int    `json:"format_version"`
	ClusterID     string `json:"cluster_id"`
	// Origin distinguishes the clusters that were created from one cluster file.
	Origin raft.HistoryID `json:"origin_id,omitzero"`
	// StartTime is when the backup began. It includes every write acknowledged before.
	StartTime time.Time `json:"start_time"`
	// CutTimestamp is Cut.Timestamp.
	CutTimestamp kv.Timestamp `json:"cut_timestamp,omitzero"`
	// Shards is indexed by shard.
	Shards []ShardSummary `json:"shards"`
	// Configuration is a result of configuration.EncodeDocument, or nil.
	Configuration []byte `json:"configuration,omitempty"`
	// Checksum is the SHA-256 digest of the compact JSON encoding with an empty Checksum.
	Checksum string `json:"checksum"`
}

// ShardSummary describes the file of one shard.
type ShardSummary struct {
	Index          raft.Index   `json:"index"`
	LogTime        raft.LogTime `json:"log_time_ns"`
	KeyCount       int64        `json:"key_count"`
	RequestIDCount int64        `json:"request_id_count"`
	Size           int64        `json:"size"`
	SHA256         string       `json:"sha256"`
	// Slots is the text of the slot.Set that is restored from the file and counted above, once slots may have moved.
	Slots string `json:"slots,omitempty"`
}

// hasFile is false for a shard that had no slots.
func (s *ShardSummary) hasFile() bool { return *s != ShardSummary{} }

// statesSlots is false if the slots are divided evenly, and no file has a slot table or a record of another shard.
func (m *Manifest) statesSlots() bool {
	return slices.ContainsFunc(m.Shards, func(shard ShardSummary) bool { return shard.Slots != "" })
}

func (m *Manifest) buildSlotMap() (*slot.Map, error) {
	if !m.statesSlots() {
		return slot.NewEvenMap(len(m.Shards)), nil
	}
	var claims []slot.Claim
	remaining := slot.NewFullSet()
	for shard, summary := range m.Shards {
		slots, err := slot.ParseSet(summary.Slots)
		if err != nil || !remaining.ContainsAll(slots) {
			return nil, fmt.Errorf("%s: the slots %.100q of shard %d are invalid, or also those of another shard", manifestName, summary.Slots, shard)
		}
		claims, remaining = append(claims, slot.Claim{Shard: shard, Slots: slots}), remaining.ComputeDifference(slots)
	}
	if len(remaining) > 0 {
		return nil, fmt.Errorf("%s: no shard has the slots %v", manifestName, remaining)
	}
	return slot.NewClaimedMap(len(m.Shards), claims), nil
}

// DescribeContents returns the totals of all shards as one line of text.
func (m *Manifest) DescribeContents() string {
	var total ShardSummary
	for _, shard := range m.Shards {
		total.KeyCount += shard.KeyCount
		total.RequestIDCount += shard.RequestIDCount
		total.Size += shard.Size
	}
	return fmt.Sprintf("%d shards, %d keys, %d request IDs, %d bytes, of cluster %q at %s",
		len(m.Shards), total.KeyCount, total.RequestIDCount, total.Size, m.ClusterID, m.StartTime.Format(time.RFC3339))
}

func (m Manifest) computeChecksum() (string, error) {
	m.Checksum = ""
	data, err := json.Marshal(m)
	return fmt.Sprintf("%x", sha256.Sum256(data)), err
}

func formatManifest(manifest *Manifest) (data []byte, err error) {
	if manifest.Checksum, err = manifest.computeChecksum(); err != nil {
		return nil, err
	}
	data, err = json.MarshalIndent(manifest, "", "  ")
	return append(data, '\n'), err
}

func parseManifest(data []byte) (*Manifest, error) {
	data = textfile.TrimByteOrderMark(data)
	// Another version may give the other fields other types.
	var header struct {
		FormatVersion int `json:"format_version"`
	}
	if err := json.Unmarshal(data, &header); err != nil {
		return nil, err
	}
	if header.FormatVersion < oldestFormatVersion || header.FormatVersion > cutFormatVersion {
		return nil, fmt.Errorf("format_version %d is not among the supported versions %d to %d", header.FormatVersion, oldestFormatVersion, cutFormatVersion)
	}
	var manifest Manifest
	if err := json.Unmarshal(data, &manifest); err != nil {
		return nil, err
	}
	if actual, err := manifest.computeChecksum(); err != nil || actual != manifest.Checksum {
		return nil, errors.Join(errors.New("the checksum does not match the contents"), err)
	}
	if count := len(manifest.Shards); count == 0 || count > slot.Count {
		return nil, fmt.Errorf("the number of shards, %d, must be between 1 and %d", count, slot.Count)
	}
	return &manifest, nil
}

func loadManifest(directory string) (*Manifest, error) {
	path := filepath.Join(directory, manifestName)
	data, err := textfile.ReadFile(path, maxManifestSize)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s is not a complete backup: it has no %s", directory, manifestName)
	} else if err != nil {
		return nil, err
	}
	manifest, err := parseManifest(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return manifest, nil
}

func getShardPath(directory string, shard int) string {
	return filepath.Join(directory, fmt.Sprintf("shard-%05d.lkv", shard))
}
