package raft

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// An encoded message is its header with the commonFields, the rest of its payload, and the tagged fields.
// Release 0.3.0 fixed that format, in which several types share one field. Only this file knows how.

// commonFields are in the encoding of every type.
type commonFields struct {
	featureVersion     FeatureVersion
	isNegative         bool
	receiverGeneration Generation
	position           Position
	number             uint64
}

// controlFields follow Message.Release in the encoding of every type but appends, snapshots, queries and their responses.
type controlFields struct {
	echoed     uint64
	cannotVote bool
	promise    PromiseRecord
}

var (
	taggedHeaderFields = wire.TaggedFields[Message]{
		wire.NewEncodedField(6, func(m *Message) **CommitSummary { return &m.SenderCommit }, appendCommitSummary, readCommitSummary),
		wire.NewEncodedField(7, func(m *Message) **CommitSummary { return &m.ConflictingCommit }, appendCommitSummary, readCommitSummary),
	}
	taggedAppendFields = slices.Concat(wire.TaggedFields[Message]{
		wire.NewUintField(1, maxPromiseDuration, func(m *Message) *time.Duration { return &m.Append.RequestedPromise }),
	}, taggedHeaderFields)
	taggedAppendResponseFields = slices.Concat(taggedHeaderFields, wire.TaggedFields[Message]{
		wire.NewUintField(12, math.MaxUint64, func(m *Message) *GrantID { return &m.AppendResponse.Grant }),
		wire.NewUintField(13, math.MaxInt64/2, func(m *Message) *int64 { return &m.AppendResponse.WallTime }),
		wire.NewUintField(15, math.MaxInt64, func(m *Message) *Index { return &m.AppendResponse.SnapshotIndex }),
		wire.NewBoolField(30, func(m *Message) *bool { return &m.AppendResponse.IsMemoryCritical }),
	})
	taggedVoteResponseFields = slices.Concat(taggedHeaderFields, wire.TaggedFields[Message]{
		wire.NewUintField(13, math.MaxInt64/2, func(m *Message) *int64 { return &m.VoteResponse.WallTime }),
	})
	taggedSnapshotFields = slices.Concat(taggedHeaderFields, wire.TaggedFields[Message]{
		wire.NewUintField(20, math.MaxInt64/4, func(m *Message) *int64 { return &m.Snapshot.MemorySize }),
		wire.NewUintField(21, MaxMemberCount, func(m *Message) *int { return &m.Snapshot.CopyCount }),
		wire.NewUintField(22, math.MaxUint32, func(m *Message) *NodeID { return &m.Snapshot.Leader }),
	})
	taggedSnapshotResponseFields = slices.Concat(taggedHeaderFields, wire.TaggedFields[Message]{
		wire.NewStringField(30, func(m *Message) *string { return &m.SnapshotResponse.KnownFiles }),
		wire.NewUintField(31, math.MaxUint32, func(m *Message) *NodeID { return &m.SnapshotResponse.Delegation.Target }),
		wire.NewUintField(32, math.MaxInt64, func(m *Message) *Index { return &m.SnapshotResponse.Delegation.Index }),
		wire.NewUintField(33, MaxWindowSize, func(m *Message) *int { return &m.SnapshotResponse.Delegation.WindowSize }),
		wire.NewUintField(34, MaxMemberCount, func(m *Message) *int { return &m.SnapshotResponse.Delegation.CopyCount }),
	})
)

func (t MessageType) getTaggedFields() wire.TaggedFields[Message] {
	switch t {
	case MessageAppend:
		return taggedAppendFields
	case MessageAppendResponse:
		return taggedAppendResponseFields
	case MessageSnapshot:
		return taggedSnapshotFields
	case MessageSnapshotResponse:
		return taggedSnapshotResponseFields
	case MessageVoteResponse:
		return taggedVoteResponseFields
	}
	return taggedHeaderFields
}

func (m *Message) getCommonFields() commonFields {
	switch m.Type {
	case MessageAppend:
		p := m.Append
		return commonFields{featureVersion: p.FeatureVersion, receiverGeneration: p.ReceiverGeneration, position: p.Previous, number: p.Nonce}
	case MessageAppendResponse:
		p := m.AppendResponse
		return commonFields{featureVersion: p.FeatureVersion, isNegative: p.IsRejected, position: p.Hint, number: p.Nonce}
	case MessagePreVote, MessageVote:
		return commonFields{position: m.Vote.Last}
	case MessagePreVoteResponse, MessageVoteResponse:
		return commonFields{isNegative: m.VoteResponse.IsRejected, position: m.VoteResponse.Last, number: uint64(m.VoteResponse.TermGap)}
	case MessageProbe:
		return commonFields{position: m.Probe.Last, number: m.Probe.Nonce}
	case MessageProbeResponse:
		p := m.ProbeResponse
		return commonFields{featureVersion: p.FeatureVersion, isNegative: p.IsRecovering, position: p.Last, number: p.Nonce}
	case MessageSnapshot:
		return commonFields{number: m.Snapshot.TransferNumber}
	case MessageSnapshotResponse:
		return commonFields{isNegative: m.SnapshotResponse.IsRejected, number: m.SnapshotResponse.TransferNumber}
	case MessageQuery, MessageQueryResponse:
		p := m.Report
		return commonFields{featureVersion: p.FeatureVersion, isNegative: p.IsAbstaining, position: p.Previous, number: p.Nonce}
	case MessageLeaderSilent, MessageLeaderHeard:
		return commonFields{isNegative: m.Silence.CannotServeReads, number: uint64(m.Silence.Kind)}
	case MessagePing, MessagePingResponse:
		return commonFields{number: m.Ping.Nonce}
	}
	return commonFields{}
}

func (m *Message) getControlFields() controlFields {
	switch m.Type {
	case MessagePreVoteResponse, MessageVoteResponse:
		return controlFields{echoed: uint64(m.VoteResponse.RequestTerm)}
	case MessageReleaseResponse:
		return controlFields{echoed: uint64(m.ReleaseResponse.ReleasedTerm)}
	case MessageProbe:
		return controlFields{echoed: uint64(m.Probe.SendTime)}
	case MessageProbeResponse:
		return controlFields{echoed: uint64(m.ProbeResponse.SendTime), cannotVote: m.ProbeResponse.CannotVote, promise: m.ProbeResponse.Promise}
	case MessageLeaderSilent, MessageLeaderHeard:
		return controlFields{promise: PromiseRecord{Leader: m.Silence.Leader, Term: m.Silence.LeaderTerm}}
	}
	return controlFields{}
}

// AppendMessage appends the encoding of message.
func AppendMessage(buffer []byte, message *Message) []byte {
	common := message.getCommonFields()
	buffer = wire.AppendUint(buffer, message.Type)
	buffer = wire.AppendUint(wire.AppendUint(buffer, message.From), message.To)
	buffer = wire.AppendUint(wire.AppendUint(buffer, message.Term), common.featureVersion)
	buffer = AppendGeneration(AppendGeneration(buffer, message.Generation), common.receiverGeneration)
	buffer = appendPosition(wire.AppendBool(buffer, common.isNegative), common.position)
	buffer = AppendHistory(wire.AppendUint(buffer, common.number), message.History)
	switch message.Type {
	case MessageAppend:
		buffer = message.Append.appendFields(buffer, message.Entries)
	case MessageAppendResponse:
		buffer = message.AppendResponse.appendFields(buffer)
	case MessageQuery, MessageQueryResponse:
		buffer = message.Report.appendFields(buffer, message.Entries)
	case MessageSnapshot:
		buffer = message.Snapshot.appendFields(buffer)
	case MessageSnapshotResponse:
		buffer = (&SnapshotChunk{Sequence: message.SnapshotResponse.Sequence}).appendFields(buffer)
	default:
		buffer = message.appendControlPayload(buffer)
	}
	return message.Type.getTaggedFields().AppendFields(buffer, message)
}

// MessageDecoder decodes messages. It allocates no payload for appends, queries and their responses.
type MessageDecoder struct {
	message        Message
	append         Append
	appendResponse AppendResponse
	report         CommitReport
}

// DecodeMessage returns a message that is valid until the next call, and does not alias data.
func (d *MessageDecoder) DecodeMessage(data []byte) (*Message, error) {
	reader, message := wire.NewReader(data), &d.message
	*message = Message{
		Type:    MessageType(reader.ReadBounded(uint64(messageTypeCount - 1))),
		From:    ReadNodeID(&reader),
		To:      ReadNodeID(&reader),
		Term:    readTerm(&reader),
		Entries: message.Entries[:0],
	}
	common := commonFields{featureVersion: readFeatureVersion(&reader)}
	message.Generation, common.receiverGeneration = ReadGeneration(&reader), ReadGeneration(&reader)
	common.isNegative, common.position, common.number = reader.ReadBool(), readPosition(&reader), reader.ReadUint()
	message.History = ReadHistory(&reader)
	switch message.Type {
	case MessageAppend:
		message.Append, message.Entries = &d.append, d.append.readFields(&reader, &common, message.Entries)
	case MessageAppendResponse:
		message.AppendResponse = &d.appendResponse
		d.appendResponse.readFields(&reader, &common)
	case MessageQuery, MessageQueryResponse:
		message.Report, message.Entries = &d.report, d.report.readFields(&reader, &common, message.Entries)
	case MessageSnapshot:
		message.Snapshot = readSnapshotChunk(&reader, &common)
	case MessageSnapshotResponse:
		message.SnapshotResponse = &SnapshotResponse{TransferNumber: common.number, Sequence: readSnapshotChunk(&reader, &common).Sequence, IsRejected: common.isNegative}
	default:
		message.readControlPayload(&reader, &common)
	}
	message.Type.getTaggedFields().ReadFields(&reader, message)
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("peer message: %w", err)
	}
	return message, nil
}

func appendCheckedEntries(buffer []byte, entries []Entry) []byte {
	return AppendChecksums(AppendEntries(buffer, entries), entries)
}

// readCheckedEntries reads a value of appendCheckedEntries, which must follow previous, into the empty slice entries.
func readCheckedEntries(reader *wire.Reader, previous Position, entries []Entry) []Entry {
	entries = ReadEntries(reader, entries)
	ReadChecksums(reader, entries)
	if len(entries) > 0 && entries[0].Index != previous.Index+1 {
		reader.Fail("entry %d does not follow index %d", entries[0].Index, previous.Index)
	}
	return entries
}

func (p *Append) appendFields(buffer []byte, entries []Entry) []byte {
	buffer = wire.AppendUint(wire.AppendUint(buffer, p.Round), p.Match)
	buffer = wire.AppendUint(buffer, p.MaxPromise)
	buffer = wire.AppendUint(wire.AppendUint(buffer, p.Commit), p.RecoveryIndex)
	buffer = wire.AppendUint(wire.AppendBool(buffer, p.IsLagging), p.Confirmed)
	buffer = appendLeaderAck(wire.AppendUint(buffer, p.Latency), p.LeaderAck)
	buffer = appendCheckedEntries(buffer, entries)
	return wire.AppendUint(wire.AppendUint(buffer, p.Applied), p.StateHash)
}

func (p *Append) readFields(reader *wire.Reader, common *commonFields, entries []Entry) []Entry {
	*p = Append{FeatureVersion: common.featureVersion, ReceiverGeneration: common.receiverGeneration, Previous: common.position, Nonce: common.number}
	p.Round, p.Match = Round(reader.ReadUint()), readIndex(reader)
	p.MaxPromise = readPromiseDuration(reader)
	p.Commit, p.RecoveryIndex = readIndex(reader), readIndex(reader)
	p.IsLagging, p.Confirmed = reader.ReadBool(), readIndex(reader)
	p.Latency, p.LeaderAck = readLatency(reader), readLeaderAck(reader)
	entries = readCheckedEntries(reader, p.Previous, entries)
	p.Applied, p.StateHash = readIndex(reader), reader.ReadUint()
	return entries
}

func (p *AppendResponse) appendFields(buffer []byte) []byte {
	buffer = wire.AppendUint(wire.AppendUint(wire.AppendUint(buffer, p.Round), p.Match), p.Received)
	buffer = wire.AppendUint(wire.AppendBool(buffer, p.IsRecovering), p.SenderTime)
	buffer = wire.AppendUint(wire.AppendBool(buffer, p.IsOutOfMemory), p.CommitAck)
	buffer = wire.AppendUint(wire.AppendUint(buffer, p.Latency), p.RoundTrip)
	buffer = wire.AppendUint(buffer, p.DiskProgressAge)
	return wire.AppendUint(wire.AppendUint(buffer, p.Applied), p.StateHash)
}

func (p *AppendResponse) readFields(reader *wire.Reader, common *commonFields) {
	*p = AppendResponse{FeatureVersion: common.featureVersion, IsRejected: common.isNegative, Hint: common.position, Nonce: common.number}
	p.Round, p.Match, p.Received = Round(reader.ReadUint()), readIndex(reader), readIndex(reader)
	p.IsRecovering, p.SenderTime = reader.ReadBool(), clock.Instant(reader.ReadUint())
	p.IsOutOfMemory, p.CommitAck = reader.ReadBool(), readIndex(reader)
	p.Latency, p.RoundTrip = readLatency(reader), readLatency(reader)
	p.DiskProgressAge = time.Duration(reader.ReadBounded(math.MaxInt64))
	p.Applied, p.StateHash = readIndex(reader), reader.ReadUint()
}

func (p *CommitReport) appendFields(buffer []byte, entries []Entry) []byte {
	buffer = appendLeaderAck(wire.AppendUint(buffer, p.CommitTerm), p.LeaderAck)
	buffer = appendPosition(wire.AppendUint(buffer, p.Query), p.Committed)
	buffer = wire.AppendUint(wire.AppendUint(buffer, p.CommitAck), p.Confirmed)
	return appendCheckedEntries(buffer, entries)
}

func (p *CommitReport) readFields(reader *wire.Reader, common *commonFields, entries []Entry) []Entry {
	*p = CommitReport{FeatureVersion: common.featureVersion, IsAbstaining: common.isNegative, Previous: common.position, Nonce: common.number}
	p.CommitTerm, p.LeaderAck = readTerm(reader), readLeaderAck(reader)
	p.Query, p.Committed = QueryNumber(reader.ReadUint()), readPosition(reader)
	p.CommitAck, p.Confirmed = readIndex(reader), readIndex(reader)
	return readCheckedEntries(reader, p.Previous, entries)
}

func (p *SnapshotChunk) appendFields(buffer []byte) []byte {
	buffer = wire.AppendBytes(AppendSnapshotMetadata(buffer, p.Metadata), EncodeRegistry(p.Metadata.Registry))
	return wire.AppendBytes(wire.AppendBool(wire.AppendUint(buffer, p.Sequence), p.IsLast), p.Data)
}

func readSnapshotChunk(reader *wire.Reader, common *commonFields) *SnapshotChunk {
	p := &SnapshotChunk{TransferNumber: common.number, Metadata: ReadSnapshotMetadata(reader)}
	p.Metadata.Registry = ReadRegistry(reader)
	p.Sequence, p.IsLast, p.Data = reader.ReadBounded(math.MaxInt64), reader.ReadBool(), bytes.Clone(reader.ReadBytes())
	return p
}

func (m *Message) appendControlPayload(buffer []byte) []byte {
	control := m.getControlFields()
	buffer = wire.AppendUint(wire.AppendUint(wire.AppendUint(buffer, m.Release.Leader), m.Release.Term), m.Release.Successor)
	buffer = appendPromise(wire.AppendBool(wire.AppendUint(buffer, control.echoed), control.cannotVote), control.promise)
	switch m.Type {
	case MessagePreVote, MessageVote:
		return wire.AppendUint(buffer, m.Vote.Precedence)
	case MessageProbe:
		return appendCheckedEntries(appendPosition(wire.AppendBool(buffer, m.Probe.RequestsEntries), m.Probe.Committed), nil)
	case MessageProbeResponse:
		buffer = wire.AppendBool(appendPosition(buffer, m.ProbeResponse.Committed), false)
		return appendCheckedEntries(appendPosition(buffer, m.ProbeResponse.Previous), m.Entries)
	}
	return buffer
}

func (m *Message) readControlPayload(reader *wire.Reader, common *commonFields) {
	m.Release = Release{Leader: ReadNodeID(reader), Term: readTerm(reader), Successor: ReadNodeID(reader)}
	control := controlFields{echoed: reader.ReadBounded(math.MaxInt64), cannotVote: reader.ReadBool(), promise: readPromise(reader)}
	switch m.Type {
	case MessagePreVote, MessageVote:
		m.Vote = &VoteRequest{Last: common.position, Precedence: Precedence(reader.ReadBounded(math.MaxUint8))}
	case MessagePreVoteResponse, MessageVoteResponse:
		m.VoteResponse = &VoteResponse{RequestTerm: Term(control.echoed), Last: common.position, IsRejected: common.isNegative, TermGap: Term(common.number)}
	case MessageReleaseResponse:
		m.ReleaseResponse = &ReleaseResponse{ReleasedTerm: Term(control.echoed)}
	case MessageProbe:
		m.Probe = &Probe{
			Nonce: common.number, SendTime: clock.Instant(control.echoed), Last: common.position, RequestsEntries: reader.ReadBool(), Committed: readPosition(reader),
		}
		readCheckedEntries(reader, m.Probe.Committed, nil) // A probe has no entries.
	case MessageProbeResponse:
		m.ProbeResponse = &ProbeResponse{
			Nonce: common.number, SendTime: clock.Instant(control.echoed), Last: common.position, Committed: readPosition(reader),
			Promise: control.promise, FeatureVersion: common.featureVersion, IsRecovering: common.isNegative, CannotVote: control.cannotVote,
		}
		reader.ReadBool() // A response requests no entries.
		m.ProbeResponse.Previous = readPosition(reader)
		m.Entries = readCheckedEntries(reader, m.ProbeResponse.Previous, m.Entries)
	case MessageLeaderSilent, MessageLeaderHeard:
		m.Silence = &SilenceReport{
			Kind: SilenceReportKind(common.number), CannotServeReads: common.isNegative, Leader: control.promise.Leader, LeaderTerm: control.promise.Term,
		}
	case MessagePing, MessagePingResponse:
		m.Ping = &Ping{Nonce: common.number}
	}
}
