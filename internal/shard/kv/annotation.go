package kv

import (
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
)

// An annotation is an element of a batch that describes the commands after it for the feed. It has no result, and
// needs raft.FeatureVersionFeed. It begins with one of these values, which no command has.
const (
	// opStamp is followed by the first field of a Stamp or all of them, as varints. Only an opClock precedes it in its batch.
	opStamp Op = 64
	// opUser is followed by the name of a user. Before the first of a batch, the name is empty.
	opUser Op = 65
)

// OpFeedStart occurs only in the feed. It is the first record of a history, unless that begins a feed on an empty shard.
// Amount is the number of keys that exist.
const OpFeedStart Op = 67

// Stamp is what only the leader knows about an entry. The first one activates the feed.
type Stamp struct {
	WallTime WallTime
	// FeedCapacity is the number of bytes of records to retain. It is positive.
	FeedCapacity int64
	// EpochKey differs between shards, epochs and clusters. A change of it starts a history.
	EpochKey uint64
}

// MaxStampSize bounds the output of AppendStamp, and that of AppendClockSettings.
const MaxStampSize = 32

// IsAnnotation reports whether an element of a batch is no command.
func IsAnnotation(element []byte) bool {
	return len(element) > 0 && (Op(element[0]) == opStamp || Op(element[0]) == opUser || Op(element[0]) == opClock)
}

// IsFeedActive reports whether s has applied a Stamp.
func (s *State) IsFeedActive() bool { return s.feed.isActive() }

// AppendStamp begins a batch with stamp. It omits the settings that s already has.
func (s *State) AppendStamp(batch []byte, stamp Stamp) []byte {
	if s.HasFeedSettings(stamp.FeedCapacity, stamp.EpochKey) {
		return AppendWallTime(batch, stamp.WallTime)
	}
	return appendStamp(batch, stamp, true)
}

// HasFeedSettings reports whether s has applied a Stamp with these fields last.
func (s *State) HasFeedSettings(capacity int64, epochKey uint64) bool {
	return capacity == s.feed.capacity && epochKey == s.feed.epochKey
}

// AppendWallTime is AppendStamp for a state that has the settings.
func AppendWallTime(batch []byte, wallTime WallTime) []byte {
	return appendStamp(batch, Stamp{WallTime: wallTime}, false)
}

func appendStamp(batch []byte, stamp Stamp, hasSettings bool) []byte {
	element := wire.AppendUint(append(make([]byte, 0, MaxStampSize), byte(opStamp)), max(stamp.WallTime, 0))
	if hasSettings {
		element = wire.AppendUint(wire.AppendUint(element, stamp.FeedCapacity), stamp.EpochKey)
	}
	return wire.AppendBytes(batch, element)
}

// AppendUser appends to a batch that user has sent the following commands.
func AppendUser(batch []byte, user string) []byte {
	return append(append(wire.AppendUint(batch, 1+len(user)), byte(opUser)), user...)
}

// applyAnnotation keeps element until the end of the batch.
func (s *State) applyAnnotation(element []byte) error {
	if Op(element[0]) == opUser {
		s.feed.context.user = element[1:]
		return nil
	} else if Op(element[0]) == opClock {
		return s.applyClockSettings(element[1:])
	}
	reader := wire.NewReader(element[1:])
	stamp := Stamp{WallTime: WallTime(readAmount(&reader))}
	if reader.Len() > 0 {
		stamp.FeedCapacity, stamp.EpochKey = int64(reader.ReadBounded(MaxFeedCapacity)), reader.ReadUint()
	}
	if err := reader.Finish(); err != nil {
		return fmt.Errorf("decode stamp of %d bytes: %w", len(element), err)
	}
	if s.feed.context.wallTime, s.feed.context.timestamp = stamp.WallTime, s.advanceClock(stamp.WallTime); stamp.FeedCapacity != 0 {
		s.configureFeed(stamp, xxhash.Sum64(element))
	}
	return nil
}

// historySpan is the number of values of FeedID.History that the n-th history of a feed can have.
const historySpan = 1_000_000_000_000

// configureFeed applies the settings of stamp, whose encoding has stampHash.
func (s *State) configureFeed(stamp Stamp, stampHash uint64) {
	f := &s.feed
	wasActive := f.isActive()
	if !wasActive {
		s.keys.retainExpiredKeys(s.GetTime())
	}
	if f.capacity = stamp.FeedCapacity; !wasActive || stamp.EpochKey != f.epochKey {
		history := uint64(len(f.historyStarts)+1)*historySpan + stampHash%historySpan
		f.epochKey, f.historyStarts = stamp.EpochKey, append(f.historyStarts, FeedID{History: history, Number: f.ring.end.recordCount})
		if wasActive || s.CountKeys()+s.CountRequestIDs() > 0 {
			f.beginEvent(OpFeedStart, int64(s.CountKeys()))
			f.endEvent()
		}
	}
	f.settingsHash = f.computeHash()
	f.ring.trimRecords(f.capacity)
}
