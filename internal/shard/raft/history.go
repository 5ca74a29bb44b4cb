package raft

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"strconv"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
)

// ErrForeignHistory means that two nodes hold data that must not be combined.
var ErrForeignHistory = errors.New("foreign history")

// HistoryID is random or a hash. 0 means unknown.
type HistoryID uint64

func (id HistoryID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// MarshalText returns the ID in hexadecimal.
func (id HistoryID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText parses the output of MarshalText.
func (id *HistoryID) UnmarshalText(text []byte) error {
	value, err := strconv.ParseUint(string(text), 16, 64)
	if err != nil {
		return fmt.Errorf("history ID %.64q must be at most 16 hexadecimal digits", text)
	}
	*id = HistoryID(value)
	return nil
}

// ComputeHistoryID returns a hash of data that is not 0.
func ComputeHistoryID(data []byte) HistoryID {
	hash := sha256.Sum256(data)
	return HistoryID(max(binary.LittleEndian.Uint64(hash[:]), 1))
}

// History identifies the operator's commands from which a node's term and log descend. Terms and
// indexes of different histories are not comparable. It is in the HardState and in every message.
type History struct {
	// Origin is drawn by the init, or the restore into empty nodes, that created the cluster, and is
	// equal on all shards. It is 0 in a cluster that was created with a data directory version below 3.
	Origin HistoryID `json:"origin_id"`
	// InitRecordHash stands in for an Origin of 0 within one shard, if a member has kept its init record.
	InitRecordHash HistoryID `json:"init_record_hash,omitzero"`
	// BackupSource identifies the cluster whose backup was last restored into the shard.
	BackupSource HistoryID `json:"backup_source,omitzero"`
	// EpochID is drawn by the restore or recover that started the epoch of the node's term.
	EpochID HistoryID `json:"epoch_id,omitzero"`
	// AncestorLimit exceeds every epoch that this recover found among the members. It is 0 after
	// a restore, which continues no log.
	AncestorLimit Epoch `json:"ancestor_limit,omitzero"`
	// Settings is zero in a HardState until the settings are known to match the data.
	Settings FixedSettings `json:"settings,omitzero"`
}

// FixedSettings holds the values of the cluster file that must not change once a shard has data.
type FixedSettings struct {
	ShardCount int `json:"shard_count"`
	// InitialMembersHash covers the node IDs of the shard at revision 0, which no log entry records.
	// It is 0 for a node that knows only later revisions.
	InitialMembersHash HistoryID `json:"founder_hash,omitzero"`
}

// areConflicting reports whether both values are known and differ.
func areConflicting[Value comparable](a, b Value) bool {
	var unknown Value
	return a != b && a != unknown && b != unknown
}

// CheckMatch returns an error if s contradicts expected.
func (s FixedSettings) CheckMatch(expected FixedSettings) error {
	switch {
	case areConflicting(s.ShardCount, expected.ShardCount):
		return fmt.Errorf("shard_count is %d instead of %d", s.ShardCount, expected.ShardCount)
	case areConflicting(s.InitialMembersHash, expected.InitialMembersHash):
		return errors.New("the nodes of the shard have other IDs, or replica_count differs")
	}
	return nil
}

// CheckOrigin returns ErrForeignHistory unless h and expected descend from the same creation of the cluster.
func (h History) CheckOrigin(expected History) error {
	switch {
	case h.Origin != expected.Origin:
		return fmt.Errorf("%w: origin ID %v differs from %v, so the data is from another init or restore", ErrForeignHistory, h.Origin, expected.Origin)
	case areConflicting(h.InitRecordHash, expected.InitRecordHash):
		return fmt.Errorf("%w: init record %v differs from %v, so the data is from another init", ErrForeignHistory, h.InitRecordHash, expected.InitRecordHash)
	}
	return nil
}

// CheckSender returns ErrForeignHistory unless a node of the history local in localEpoch may handle the
// messages of a node of h in epoch. Core.AdmitMessage gives the reasons.
func (h History) CheckSender(epoch Epoch, isLeader bool, local History, localEpoch Epoch) error {
	switch err := h.CheckOrigin(local); {
	case err != nil:
		return err
	case epoch == localEpoch && areConflicting(h.EpochID, local.EpochID):
		return fmt.Errorf("%w: epoch ID %v differs from %v, so another restore or recover started its epoch %d", ErrForeignHistory, h.EpochID, local.EpochID, epoch)
	case epoch > localEpoch && !isLeader && localEpoch >= h.AncestorLimit:
		return fmt.Errorf("%w: its epoch %d does not continue epoch %d, and no leader has confirmed it", ErrForeignHistory, epoch, localEpoch)
	}
	return nil
}

// AppendHistory appends the encoding of history.
func AppendHistory(buffer []byte, history History) []byte {
	for _, id := range [...]HistoryID{history.Origin, history.InitRecordHash, history.BackupSource, history.EpochID} {
		buffer = wire.AppendUint(buffer, id)
	}
	buffer = wire.AppendUint(buffer, history.AncestorLimit)
	return wire.AppendUint(wire.AppendUint(buffer, history.Settings.ShardCount), history.Settings.InitialMembersHash)
}

// ReadHistory reads a value of AppendHistory.
func ReadHistory(reader *wire.Reader) History {
	readID := func() HistoryID { return HistoryID(reader.ReadUint()) }
	return History{
		Origin: readID(), InitRecordHash: readID(), BackupSource: readID(), EpochID: readID(),
		AncestorLimit: Epoch(reader.ReadUint()),
		Settings:      FixedSettings{ShardCount: int(reader.ReadBounded(math.MaxInt32)), InitialMembersHash: readID()},
	}
}
