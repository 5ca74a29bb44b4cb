package configuration

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

const (
	// MaxEncodedSize lets one command of the group's log hold a document and its predecessor.
	MaxEncodedSize = kv.MaxValueSize / 2
	maxDecodedSize = 32 << 20
)

var revisionFields = wire.TaggedFields[Revision]{
	wire.NewUintField(1, math.MaxUint64, func(r *Revision) *uint64 { return &r.Epoch }),
	wire.NewUintField(2, math.MaxUint64, func(r *Revision) *uint64 { return &r.Index }),
}

var machineFields = wire.TaggedFields[topology.Machine]{
	wire.NewStringField(1, func(m *topology.Machine) *string { return &m.Name }),
	wire.NewStringField(2, func(m *topology.Machine) *string { return &m.Host }),
	wire.NewStringField(3, func(m *topology.Machine) *string { return &m.ListenHost }),
	wire.NewStringField(4, func(m *topology.Machine) *string { return &m.Zone }),
}

var nodeFields = wire.TaggedFields[topology.Node]{
	wire.NewUintField(1, math.MaxUint32, func(n *topology.Node) *raft.NodeID { return &n.ID }),
	wire.NewUintField(2, math.MaxInt32, func(n *topology.Node) *int { return &n.Shard }),
	wire.NewUintField(3, raft.MaxMemberCount, func(n *topology.Node) *int { return &n.Replica }),
	wire.NewStringField(4, func(n *topology.Node) *string { return &n.Machine }),
	wire.NewStringField(5, func(n *topology.Node) *string { return &n.Host }),
	wire.NewStringField(6, func(n *topology.Node) *string { return &n.ListenHost }),
	wire.NewStringField(7, func(n *topology.Node) *string { return &n.Zone }),
	wire.NewUintField(8, math.MaxUint16, func(n *topology.Node) *int { return &n.ClientPort }),
	wire.NewUintField(9, math.MaxUint16, func(n *topology.Node) *int { return &n.PeerPort }),
	wire.NewUintField(10, math.MaxUint16, func(n *topology.Node) *int { return &n.AdminPort }),
	wire.NewBoolField(11, func(n *topology.Node) *bool { return &n.IsLearner }),
	wire.NewBoolField(12, func(n *topology.Node) *bool { return &n.IsDrained }),
	wire.NewUintField(13, math.MaxUint32, func(n *topology.Node) *raft.NodeID { return &n.Replaces }),
}

var layoutFields = wire.TaggedFields[topology.Layout]{
	wire.NewUintField(1, math.MaxInt32, func(l *topology.Layout) *int { return &l.Shard }),
	wire.NewUintField(2, math.MaxUint64, func(l *topology.Layout) *uint64 { return &l.Revision.Number }),
	wire.NewUintField(3, math.MaxUint32, func(l *topology.Layout) *raft.NodeID { return &l.Revision.LastNodeID }),
	wire.NewUintField(4, math.MaxUint32, func(l *topology.Layout) *raft.NodeID { return &l.PreferredLeader }),
	wire.NewUintField(5, math.MaxUint64, func(l *topology.Layout) *uint64 { return &l.GroupEpoch }),
	wire.NewRepeatedField(6, func(l *topology.Layout) *[]topology.Node { return &l.Nodes }, nodeFields),
}

var rangeFields = wire.TaggedFields[slot.Range]{
	wire.NewUintField(1, slot.Count-1, func(r *slot.Range) *int { return &r.First }),
	wire.NewUintField(2, slot.Count-1, func(r *slot.Range) *int { return &r.Last }),
}

var shardFields = wire.TaggedFields[Shard]{
	wire.NewMessageField(1, func(s *Shard) *topology.Layout { return &s.Layout }, layoutFields),
	wire.NewRepeatedField(2, func(s *Shard) *slot.Set { return &s.Slots }, rangeFields),
	wire.NewUintField(3, math.MaxUint64, func(s *Shard) *uint64 { return &s.SlotVersion }),
	wire.NewUintField(4, raft.MaxEpoch, func(s *Shard) *raft.Epoch { return &s.FoundingEpoch }),
}

var moveFields = wire.TaggedFields[Move]{
	wire.NewUintField(1, slot.Count-1, func(m *Move) *int { return &m.SourceShard }),
	wire.NewUintField(2, slot.Count-1, func(m *Move) *int { return &m.TargetShard }),
	wire.NewRepeatedField(3, func(m *Move) *slot.Set { return &m.Slots }, rangeFields),
	wire.NewUintField(4, math.MaxUint64, func(m *Move) *kv.MoveID { return &m.ID }),
	wire.NewUintField(5, raft.MaxEpoch, func(m *Move) *raft.Epoch { return &m.SourceEpoch }),
	wire.NewUintField(6, raft.MaxEpoch, func(m *Move) *raft.Epoch { return &m.TargetEpoch }),
	wire.NewUintField(7, math.MaxInt, func(m *Move) *int { return &m.FailureCount }),
}

var settingFields = wire.TaggedFields[Setting]{
	wire.NewStringField(1, func(s *Setting) *string { return &s.Key }),
	wire.NewStringField(2, func(s *Setting) *string { return &s.Value }),
	wire.NewBoolField(3, func(s *Setting) *bool { return &s.IsShared }),
}

var changeFields = wire.TaggedFields[Change]{
	wire.NewEncodedField(1, func(c *Change) *int { return &c.Shard },
		func(buffer []byte, shard int) []byte { return wire.AppendUint(buffer, shard-GroupShard) },
		func(reader *wire.Reader) int { return int(reader.ReadBounded(math.MaxInt32)) + GroupShard }),
	wire.NewRepeatedField(2, func(c *Change) *[]topology.Layout { return &c.Targets }, layoutFields),
	wire.NewUintField(3, math.MaxUint32, func(c *Change) *raft.NodeID { return &c.PreferredLeader }),
	wire.NewUintField(4, math.MaxUint64, func(c *Change) *uint64 { return &c.MinRevision }),
}

var textFields = wire.TaggedFields[string]{wire.NewStringField(1, func(text *string) *string { return text })}

var planFields = wire.TaggedFields[Plan]{
	wire.NewUintField(1, math.MaxUint64, func(p *Plan) *uint64 { return &p.ID }),
	wire.NewStringField(2, func(p *Plan) *PlanKind { return &p.Kind }),
	wire.NewStringField(3, func(p *Plan) *string { return &p.Command }),
	wire.NewUintField(4, math.MaxInt, func(p *Plan) *int { return &p.Parallelism }),
	wire.NewRepeatedField(5, func(p *Plan) *[]Change { return &p.Changes }, changeFields),
	wire.NewStringField(6, func(p *Plan) *string { return &p.DrainedMachine }),
	wire.NewBoolField(7, func(p *Plan) *bool { return &p.IsDrained }),
	wire.NewBoolField(8, func(p *Plan) *bool { return &p.IsCancelled }),
	wire.NewBoolField(9, func(p *Plan) *bool { return &p.HasEnded }),
	wire.NewBoolField(10, func(p *Plan) *bool { return &p.IsDeferred }),
	wire.NewStringField(11, func(p *Plan) *string { return &p.Error }),
	wire.NewUintField(12, math.MaxInt, func(p *Plan) *int { return &p.DoneCount }),
	wire.NewUintField(13, math.MaxInt, func(p *Plan) *int { return &p.StepCount }),
	wire.NewRepeatedField(14, func(p *Plan) *[]string { return &p.Log }, textFields),
	wire.NewUintField(15, math.MaxInt, func(p *Plan) *int { return &p.LineCount }),
	wire.NewUintField(16, math.MaxUint16, func(p *Plan) *int { return &p.BasePort }),
	wire.NewStringField(17, func(p *Plan) *string { return &p.EmptiedMachine }),
	wire.NewBoolField(18, func(p *Plan) *bool { return &p.RefusesZoneRisk }),
	wire.NewRepeatedField(30, func(p *Plan) *[]Move { return &p.Moves }, moveFields),
	wire.NewUintField(31, slot.Count, func(p *Plan) *int { return &p.ShardCount }),
	wire.NewUintField(32, slot.Count, func(p *Plan) *int { return &p.PreviousShardCount }),
	wire.NewUintField(33, math.MaxInt64, func(p *Plan) *time.Duration { return &p.RetirementDelay }),
	wire.NewRepeatedField(41, func(p *Plan) *[]string { return &p.Machines }, textFields),
	wire.NewUintField(42, math.MaxInt32, func(p *Plan) *int { return &p.FinishedMachineCount }),
	wire.NewRepeatedField(43, func(p *Plan) *[]string { return &p.GroupInstanceIDs }, textFields),
}

var documentFields = wire.TaggedFields[Document]{
	wire.NewStringField(1, func(d *Document) *string { return &d.ClusterID }),
	wire.NewUintField(2, math.MaxUint64, func(d *Document) *raft.HistoryID { return &d.Incarnation }),
	wire.NewMessageField(3, func(d *Document) *Revision { return &d.Revision }, revisionFields),
	wire.NewRepeatedField(4, func(d *Document) *[]topology.Machine { return &d.Machines }, machineFields),
	wire.NewRepeatedField(5, func(d *Document) *[]Shard { return &d.Shards }, shardFields),
	wire.NewMessageField(6, func(d *Document) *topology.Layout { return &d.Group }, layoutFields),
	wire.NewRepeatedField(7, func(d *Document) *[]Setting { return &d.Settings }, settingFields),
	wire.NewStringField(8, func(d *Document) *string { return &d.Users }),
	wire.NewRepeatedField(9, func(d *Document) *[]Plan { return &d.Plans }, planFields),
	wire.NewUintField(10, math.MaxUint32, func(d *Document) *raft.NodeID { return &d.LastNodeID }),
	wire.NewUintField(11, math.MaxInt32, func(d *Document) *int { return &d.LastShardID }),
	wire.NewUintField(12, math.MaxUint64, func(d *Document) *uint64 { return &d.LastPlanID }),
	wire.NewUintField(20, math.MaxUint64, func(d *Document) *kv.MoveID { return &d.LastMoveID }),
	wire.NewUintField(21, slot.Count, func(d *Document) *int { return &d.InitialShardCount }),
	wire.NewUintField(22, math.MaxUint64, func(d *Document) *uint64 { return &d.LastRetiredRevision }),
	wire.NewUintField(23, raft.MaxEpoch, func(d *Document) *raft.Epoch { return &d.LastRetiredEpoch }),
	wire.NewRepeatedField(24, func(d *Document) *[]kv.FeedID { return &d.FeedEnds }, wire.TaggedFields[kv.FeedID]{
		wire.NewUintField(1, math.MaxUint64, func(id *kv.FeedID) *uint64 { return &id.History }),
		wire.NewUintField(2, math.MaxUint64, func(id *kv.FeedID) *uint64 { return &id.Number }),
	}),
	wire.NewRepeatedField(25, func(d *Document) *[]topology.Node { return &d.RemovedNodes }, nodeFields),
	wire.NewRepeatedField(26, func(d *Document) *[]string { return &d.SpareMachines }, textFields),
	wire.NewRepeatedField(27, func(d *Document) *slot.Set { return &d.IsolatedSlots }, rangeFields),
	wire.NewMessageField(50, func(d *Document) *Healing { return &d.Healing }, healingFields),
	wire.NewBoolField(40, func(d *Document) *bool { return &d.AreSettingsAdopted }),
}

// Clone returns a deep copy.
func (d *Document) Clone() *Document {
	clone, err := readDocument(documentFields.AppendFields(nil, d))
	if err != nil {
		panic(fmt.Sprintf("the document has a value that its encoding refuses: %v", err))
	}
	return clone
}

// IsEqual compares all fields.
func (d *Document) IsEqual(other *Document) bool {
	return bytes.Equal(documentFields.AppendFields(nil, d), documentFields.AppendFields(nil, other))
}

func readDocument(fields []byte) (*Document, error) {
	var d Document
	reader := wire.NewReader(fields)
	documentFields.ReadFields(&reader, &d)
	return &d, reader.Finish()
}

// EncodeDocument returns the tagged fields in gzip's format, which also gives them a checksum.
func EncodeDocument(d *Document) []byte {
	var buffer bytes.Buffer
	// The level is valid, and writes to a bytes.Buffer succeed.
	writer, _ := gzip.NewWriterLevel(&buffer, gzip.BestSpeed)
	_, _ = writer.Write(documentFields.AppendFields(nil, d))
	_ = writer.Close()
	return buffer.Bytes()
}

// ErrInvalidDocument is the class of the errors of DecodeDocument.
var ErrInvalidDocument = errors.New("invalid configuration document")

// DecodeDocument is the inverse of EncodeDocument, and validates the result.
func DecodeDocument(data []byte) (d *Document, err error) {
	var fields []byte
	reader, err := gzip.NewReader(bytes.NewReader(data))
	if err == nil {
		fields, err = io.ReadAll(io.LimitReader(reader, maxDecodedSize+1))
	}
	if len(fields) > maxDecodedSize || len(data) > MaxEncodedSize {
		err = fmt.Errorf("it exceeds the limit of %d bytes, or of %d without compression", MaxEncodedSize, maxDecodedSize)
	}
	if err == nil {
		d, err = readDocument(fields)
	}
	if err == nil {
		err = d.Validate()
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidDocument, err)
	}
	return d, nil
}
