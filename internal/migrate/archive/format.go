// Package archive continuously stores base backups and the change feed of a cluster, and rebuilds its state at any
// archived time. docs/archive.md describes the procedures, and docs/internals/formats.md the format.
package archive

import (
	"fmt"
	"math"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// Time is a wall time in Unix milliseconds.
type Time int64

// Latest selects the last archived record of each shard.
const Latest Time = math.MaxInt64 / 2

func getCurrentTime() Time { return Time(time.Now().UnixMilli()) }

func (t Time) addDuration(duration time.Duration) Time { return t + Time(duration.Milliseconds()) }

// String returns an input of ParseTime.
func (t Time) String() string {
	if t == Latest {
		return "latest"
	}
	return time.UnixMilli(int64(t)).UTC().Format("2006-01-02T15:04:05.000Z")
}

// ParseTime accepts "latest" and RFC 3339, which requires a time zone.
func ParseTime(text string) (Time, error) {
	if text == Latest.String() {
		return Latest, nil
	}
	parsed, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return 0, fmt.Errorf("the time %q must be latest, or have a date and a zone, as in 2027-01-09T14:30:00Z", text)
	}
	return Time(parsed.UnixMilli()), nil
}

// Source identifies the cluster of an archive.
type Source struct {
	ClusterID string
	Origin    raft.HistoryID
}

func (s Source) String() string {
	return fmt.Sprintf("cluster %q with incarnation %v", s.ClusterID, s.Origin)
}

// header precedes the payload of an object. It is never encrypted, so a writer resumes without the private key.
type header struct {
	Source
	name        string
	isEncrypted bool
	// describesMoves is false in the objects of release 0.4.0.
	describesMoves bool
	// time is the writer's, after it had received the payload.
	time Time

	// sections divide the payload of a segment.
	sections []section

	// The payload of a base is a configuration document of documentSize bytes, and a shard file with the records up to cursor.
	documentSize int
	cursor       kv.FeedID
	// slots are those that the shard served. Unless shardCount is 0, they are its even share, and the file has no slot table.
	shardCount int
	slots      slot.Set
}

// section describes the records of one shard after start and up to end. Each is preceded by its length.
type section struct {
	shard int
	// chainID is drawn whenever the writer begins at the end of a feed. A chain has no gap, and one history.
	chainID    uint64
	start, end kv.FeedID
	// Every write that was acknowledged before completeTime precedes end, and timeBoundary puts every later record after that time.
	completeTime Time
	size         int
	// records is the part of the payload, if that was decoded.
	records []byte
	// events describes each slots-in and slots-out among the records, so that moves can be followed without the private key.
	events []slotEvent
	// arrivalNumber is that of the chain's last slots-in or slots-reset up to end, or 0.
	arrivalNumber uint64
	// epochKey changes with each restore and recover. It is 0 if no node has reported it.
	epochKey uint64
	// hasKeyOfInit is true if epochKey shows that the shard was never restored or recovered. readHeader derives it.
	hasKeyOfInit bool
	// The shard had reached logTime at replyTime, by the writer's clock. Both may be 0.
	logTime   raft.LogTime
	replyTime Time
	// absentTime is completeTime for a shard that is starting or retired. Only the lag uses it, because any node may say so, even an outdated one.
	absentTime Time
	// timestamp is the last resolved one. It is not stored.
	timestamp kv.Timestamp
}

type slotEvent struct {
	number uint64
	op     kv.Op
	moveID kv.MoveID
	slots  slot.Set
}

var rangeFields = wire.TaggedFields[slot.Range]{
	wire.NewUintField(1, slot.Count-1, func(r *slot.Range) *int { return &r.First }),
	wire.NewUintField(2, slot.Count-1, func(r *slot.Range) *int { return &r.Last }),
}

var eventFields = wire.TaggedFields[slotEvent]{
	wire.NewUintField(1, math.MaxUint64, func(e *slotEvent) *uint64 { return &e.number }),
	wire.NewUintField(2, kv.OpSlotsIn, func(e *slotEvent) *kv.Op { return &e.op }),
	wire.NewUintField(3, math.MaxUint64, func(e *slotEvent) *kv.MoveID { return &e.moveID }),
	wire.NewRepeatedField(4, func(e *slotEvent) *slot.Set { return &e.slots }, rangeFields),
}

var cursorFields = wire.TaggedFields[kv.FeedID]{
	wire.NewUintField(1, math.MaxUint64, func(id *kv.FeedID) *uint64 { return &id.History }),
	wire.NewUintField(2, math.MaxUint64, func(id *kv.FeedID) *uint64 { return &id.Number }),
}

var sectionFields = wire.TaggedFields[section]{
	wire.NewUintField(1, math.MaxInt32, func(s *section) *int { return &s.shard }),
	wire.NewUintField(2, math.MaxUint64, func(s *section) *uint64 { return &s.chainID }),
	wire.NewMessageField(3, func(s *section) *kv.FeedID { return &s.start }, cursorFields),
	wire.NewMessageField(4, func(s *section) *kv.FeedID { return &s.end }, cursorFields),
	wire.NewUintField(5, Latest-1, func(s *section) *Time { return &s.completeTime }),
	wire.NewUintField(6, maxSegmentSize, func(s *section) *int { return &s.size }),
	wire.NewRepeatedField(7, func(s *section) *[]slotEvent { return &s.events }, eventFields),
	wire.NewUintField(8, math.MaxUint64, func(s *section) *uint64 { return &s.arrivalNumber }),
	wire.NewUintField(9, math.MaxUint64, func(s *section) *uint64 { return &s.epochKey }),
	wire.NewUintField(10, math.MaxInt64, func(s *section) *raft.LogTime { return &s.logTime }),
	wire.NewUintField(11, Latest-1, func(s *section) *Time { return &s.replyTime }),
}

var headerFields = wire.TaggedFields[header]{
	wire.NewStringField(1, func(h *header) *string { return &h.name }),
	wire.NewStringField(2, func(h *header) *string { return &h.ClusterID }),
	wire.NewUintField(3, math.MaxUint64, func(h *header) *raft.HistoryID { return &h.Origin }),
	wire.NewBoolField(4, func(h *header) *bool { return &h.isEncrypted }),
	wire.NewUintField(5, Latest-1, func(h *header) *Time { return &h.time }),
	wire.NewRepeatedField(6, func(h *header) *[]section { return &h.sections }, sectionFields),
	wire.NewUintField(7, kv.MaxValueSize, func(h *header) *int { return &h.documentSize }),
	wire.NewMessageField(8, func(h *header) *kv.FeedID { return &h.cursor }, cursorFields),
	wire.NewUintField(9, slot.Count, func(h *header) *int { return &h.shardCount }),
	wire.NewRepeatedField(10, func(h *header) *slot.Set { return &h.slots }, rangeFields),
	wire.NewBoolField(11, func(h *header) *bool { return &h.describesMoves }),
}

func (h *header) markKeysOfInit() {
	for index := range h.sections {
		part := &h.sections[index]
		part.hasKeyOfInit = part.epochKey == kv.ComputeEpochKey(raft.History{Origin: h.Origin}, 0, part.shard)
	}
}

func (h *header) checkSource(expected Source) error {
	if h.Source != expected {
		return fmt.Errorf("%s is of %v, not of %v", h.name, h.Source, expected)
	}
	return nil
}

// visitRecords decodes s.records. The argument of visit is valid only during the call.
func (s *section) visitRecords(visit func(*kv.FeedRecord) error) error {
	var record kv.FeedRecord
	reader := wire.NewReader(s.records)
	for number := s.start.CountRecords(); number < s.end.CountRecords(); number++ {
		if err := record.DecodeRecord(kv.FeedID{History: s.end.History, Number: number + 1}, reader.ReadBytes()); err != nil {
			return fmt.Errorf("feed record %v: %w", record.ID, err)
		}
		if err := visit(&record); err != nil {
			return err
		}
	}
	return reader.Finish()
}

const (
	baseDirectory, segmentDirectory = "base", "feed"

	segmentNameFormat = segmentDirectory + "/%012d.lka"
	baseNameFormat    = baseDirectory + "/%05d-%013d-%012d-%016x.lka"
)

func formatSegmentName(number uint64) string { return fmt.Sprintf(segmentNameFormat, number) }

// baseID is the content of the name of a base.
type baseID struct {
	shard int
	time  Time
	// No segment before firstSegment has a record that the base lacks.
	firstSegment uint64
	chainID      uint64
}

func (id baseID) formatName() string {
	return fmt.Sprintf(baseNameFormat, id.shard, int64(id.time), id.firstSegment, id.chainID)
}
