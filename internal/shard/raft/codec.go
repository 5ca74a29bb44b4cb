package raft

import (
	"bytes"
	"encoding/base64"
	"math"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
)

// The encodings in this file are part of both the disk format and the peer format.

// AppendEntries appends the encoding of consecutive entries.
func AppendEntries(buffer []byte, entries []Entry) []byte {
	buffer = wire.AppendUint(buffer, len(entries))
	if len(entries) > 0 {
		buffer = wire.AppendUint(buffer, entries[0].Index)
	}
	for i := range entries {
		buffer = wire.AppendUint(buffer, entries[i].Term)
		buffer = wire.AppendUint(buffer, entries[i].Time)
		buffer = wire.AppendUint(buffer, entries[i].Type)
		buffer = wire.AppendBytes(buffer, entries[i].Data)
	}
	return buffer
}

// ReadEntries reads a value of AppendEntries and appends it to entries. It copies the data.
func ReadEntries(reader *wire.Reader, entries []Entry) []Entry {
	previousCount := len(entries)
	entries = ViewEntries(reader, entries)
	for i := previousCount; i < len(entries); i++ {
		entries[i].Data = bytes.Clone(entries[i].Data)
	}
	return entries
}

// ViewEntries is ReadEntries with data that aliases the reader's.
func ViewEntries(reader *wire.Reader, entries []Entry) []Entry {
	const minEntrySize = 4
	entryCount := reader.ReadCount(minEntrySize)
	if entryCount == 0 {
		return entries
	}
	firstIndex := readIndex(reader)
	for offset := range Index(entryCount) {
		entry := Entry{
			Index: firstIndex + offset,
			Term:  readTerm(reader),
			Time:  LogTime(reader.ReadBounded(math.MaxInt64)),
			Type:  EntryType(reader.ReadBounded(uint64(entryTypeCount - 1))),
			Data:  reader.ReadBytes(),
		}
		if entry.Type == EntryMembership {
			if _, err := DecodeMembership(entry.Data); err != nil {
				reader.Fail("membership at index %d: %v", entry.Index, err)
			}
		} else if entry.hasRegistry() {
			if _, err := decodeRegistry(entry.Data); err != nil {
				reader.Fail("registry at index %d: %v", entry.Index, err)
			}
		}
		if reader.Err() != nil {
			break
		}
		entries = append(entries, entry)
	}
	return entries
}

// The flags of an encoded HardState.
const (
	flagRecovering = 1 << iota
	flagKnownCommit
	flagHistory
	flagRollbackSuspected
	// The feature version directly follows the flags, so that a build can read it without knowing later flags.
	flagFeatureVersion
	flagGeneration
	flagMissingCommit
	knownFlags = flagMissingCommit | flagRecovering | flagKnownCommit | flagHistory | flagRollbackSuspected | flagFeatureVersion | flagGeneration
)

// AppendHardState appends the encoding of state.
func AppendHardState(buffer []byte, state HardState) []byte {
	buffer = wire.AppendUint(buffer, state.Term)
	buffer = wire.AppendUint(buffer, state.Vote)
	buffer = appendPromise(buffer, state.Promise)
	buffer = append(buffer, state.Promise.Lock[:]...)
	flags := 0
	if state.IsRecovering {
		flags = flagRecovering
	}
	if state.IsRollbackSuspected {
		flags |= flagRollbackSuspected
	}
	fields := make([]byte, 0, 128)
	if state.FeatureVersion != FeatureVersionBase {
		flags, fields = flags|flagFeatureVersion, wire.AppendUint(fields, state.FeatureVersion)
	}
	if state.Generation != (Generation{}) {
		flags, fields = flags|flagGeneration, AppendGeneration(fields, state.Generation)
	}
	if state.KnownCommit != (Position{}) {
		flags, fields = flags|flagKnownCommit, appendPosition(fields, state.KnownCommit)
	}
	if state.History != (History{}) {
		flags, fields = flags|flagHistory, AppendHistory(fields, state.History)
	}
	if state.MissingCommit != (Position{}) {
		flags, fields = flags|flagMissingCommit, appendPosition(fields, state.MissingCommit)
	}
	return append(wire.AppendUint(buffer, flags), fields...)
}

// ReadHardState reads a value of AppendHardState.
func ReadHardState(reader *wire.Reader) HardState {
	state := HardState{Term: readTerm(reader), Vote: ReadNodeID(reader), Promise: readPromise(reader)}
	copy(state.Promise.Lock[:], reader.ReadFixed(len(state.Promise.Lock)))
	flags := reader.ReadUint()
	if flags&flagFeatureVersion != 0 {
		state.FeatureVersion = readFeatureVersion(reader)
	}
	if flags&^knownFlags != 0 {
		reader.Fail("hard state has the unknown flags %#x", flags&^knownFlags)
	}
	state.IsRecovering, state.IsRollbackSuspected = flags&flagRecovering != 0, flags&flagRollbackSuspected != 0
	if flags&flagGeneration != 0 {
		state.Generation = ReadGeneration(reader)
	}
	if flags&flagKnownCommit != 0 {
		state.KnownCommit = readPosition(reader)
	}
	if flags&flagHistory != 0 {
		state.History = ReadHistory(reader)
	}
	if flags&flagMissingCommit != 0 {
		state.MissingCommit = readPosition(reader)
	}
	return state
}

// AppendSnapshotMetadata appends the encoding of metadata, without its Registry.
func AppendSnapshotMetadata(buffer []byte, metadata SnapshotMetadata) []byte {
	buffer = appendPosition(buffer, metadata.Position)
	buffer = wire.AppendUint(buffer, metadata.Time)
	return appendMembership(buffer, metadata.Membership)
}

// ReadSnapshotMetadata reads a value of AppendSnapshotMetadata.
func ReadSnapshotMetadata(reader *wire.Reader) SnapshotMetadata {
	return SnapshotMetadata{
		Position:   readPosition(reader),
		Time:       LogTime(reader.ReadBounded(math.MaxInt64)),
		Membership: readMembership(reader),
	}
}

func appendMembership(buffer []byte, membership Membership) []byte {
	buffer = wire.AppendUint(buffer, len(membership))
	for _, member := range membership {
		buffer = wire.AppendUint(buffer, member.ID)
		buffer = wire.AppendBool(buffer, member.IsLearner)
		buffer = wire.AppendBytes(buffer, member.Location)
	}
	return buffer
}

func readMembership(reader *wire.Reader) Membership {
	var membership Membership
	for range reader.ReadBounded(MaxMemberCount) {
		membership = append(membership, Member{ID: ReadNodeID(reader), IsLearner: reader.ReadBool(), Location: string(reader.ReadBytes())})
	}
	return membership
}

// EncodeMembership returns the encoding of membership that the log uses.
func EncodeMembership(membership Membership) []byte { return appendMembership(nil, membership) }

// DecodeMembership is the inverse of EncodeMembership.
func DecodeMembership(data []byte) (Membership, error) {
	reader := wire.NewReader(data)
	membership := readMembership(&reader)
	return membership, reader.Finish()
}

func appendPosition(buffer []byte, position Position) []byte {
	return wire.AppendUint(wire.AppendUint(buffer, position.Index), position.Term)
}

func readPosition(reader *wire.Reader) Position {
	return Position{Index: readIndex(reader), Term: readTerm(reader)}
}

// ReadNodeID reads a NodeID that wire.AppendUint encoded.
func ReadNodeID(reader *wire.Reader) NodeID { return NodeID(reader.ReadBounded(math.MaxUint32)) }

func readPromiseDuration(reader *wire.Reader) time.Duration {
	return time.Duration(reader.ReadBounded(uint64(maxPromiseDuration)))
}

func readTerm(reader *wire.Reader) Term { return Term(reader.ReadBounded(math.MaxInt64)) }

func readIndex(reader *wire.Reader) Index { return Index(reader.ReadBounded(math.MaxInt64)) }

// appendPromise appends record without its Lock.
func appendPromise(buffer []byte, record PromiseRecord) []byte {
	buffer = wire.AppendUint(buffer, record.Leader)
	buffer = wire.AppendUint(buffer, record.Term)
	return wire.AppendUint(buffer, record.Duration)
}

func readPromise(reader *wire.Reader) PromiseRecord {
	return PromiseRecord{Leader: ReadNodeID(reader), Term: readTerm(reader), Duration: readPromiseDuration(reader)}
}

// MarshalText returns the binary encoding in base64. JSON strings would alter a binary Location.
func (m Membership) MarshalText() ([]byte, error) {
	return base64.StdEncoding.AppendEncode(nil, EncodeMembership(m)), nil
}

// UnmarshalText parses the output of MarshalText.
func (m *Membership) UnmarshalText(text []byte) error {
	data, err := base64.StdEncoding.AppendDecode(nil, text)
	if err == nil {
		*m, err = DecodeMembership(data)
	}
	return err
}
