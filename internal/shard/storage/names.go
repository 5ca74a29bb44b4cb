package storage

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/bellhaven-pay/leasekv/internal/shard/idfile"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

const (
	manifestName      = "manifest"
	stampName         = "stamp"
	segmentPrefix     = "segment-"
	snapshotPrefix    = "snapshot-"
	temporaryPrefix   = "temporary-"
	damagedPrefix     = "damaged-"
	replacedPrefix    = "replaced-"
	truncatedPrefix   = "truncated-"
	restoreMarkerName = "restored"
)

// LeaderEpochsName is the name of a file that the node keeps beside the store's, and the prefix of its temporary files.
const LeaderEpochsName = "leader-epochs"

// ShardHistoriesName replaces LeaderEpochsName in a cluster without an origin ID.
const ShardHistoriesName = LeaderEpochsName + "-by-init"

// ReplicaCountName is another such file. It holds the replica_count with which the directory has run.
const ReplicaCountName = "replica-count"

// UnrecordedName is another such file. It exists while the identity directory lacks the end of the log.
const UnrecordedName = "unrecorded"

// formatNumberedName pads number, so that names sort in numeric order.
func formatNumberedName(prefix string, number uint64) string {
	return fmt.Sprintf("%s%020d", prefix, number)
}

func formatSegmentName(sequence uint64) string { return formatNumberedName(segmentPrefix, sequence) }

func formatSnapshotName(index raft.Index) string {
	return formatNumberedName(snapshotPrefix, uint64(index))
}

// getErasureName names the file of announceErasure under m, so that a file of an earlier start has no effect.
// No temporary snapshot has such a number, and earlier releases remove the file like one.
func (m *manifest) getErasureName() string {
	const minNumber = 1 << 62
	return formatNumberedName(temporaryPrefix, minNumber+uint64(m.creationTime)%minNumber)
}

func parseNumberedName(name, prefix string) (uint64, bool) {
	digits, found := strings.CutPrefix(name, prefix)
	if !found || len(digits) != 20 {
		return 0, false
	}
	number, err := strconv.ParseUint(digits, 10, 63)
	return number, err == nil
}

// isDataName reports whether name is that of a segment or a snapshot.
func isDataName(name string) bool {
	_, isSegment := parseNumberedName(name, segmentPrefix)
	_, isSnapshot := parseNumberedName(name, snapshotPrefix)
	return isSegment || isSnapshot
}

// isTemporaryName reports whether name is that of an uncommitted manifest or snapshot.
func isTemporaryName(name string) bool {
	_, isSnapshot := parseNumberedName(name, temporaryPrefix)
	return isSnapshot || name == temporaryPrefix+manifestName
}

// IsVolumeEntry reports whether a file system or a provisioning tool may have left an entry in a new volume, such as an empty .keep.
func IsVolumeEntry(name string, isEmptyFile func() bool) bool {
	return name == "lost+found" || strings.HasPrefix(name, ".") && isEmptyFile()
}

// isAllowedInEmptyDirectory reports whether a directory that holds name can be initialized.
func isAllowedInEmptyDirectory(name string) bool {
	return isTemporaryName(name) || idfile.IsFileName(name) || strings.HasPrefix(name, damagedPrefix) || strings.HasPrefix(name, replacedPrefix) ||
		strings.HasPrefix(name, truncatedPrefix) || name == restoreMarkerName ||
		strings.HasPrefix(name, LeaderEpochsName) || strings.HasPrefix(name, ReplicaCountName) || strings.HasPrefix(name, UnrecordedName)
}

// findNextSequence returns a segment sequence number above those in names and in m.
func findNextSequence(names []string, m *manifest) uint64 {
	highest := m.getLastSequence()
	for _, name := range names {
		if sequence, isSegment := parseNumberedName(name, segmentPrefix); isSegment {
			highest = max(highest, sequence)
		}
	}
	return highest + 1
}
