package raft

import (
	"bytes"
	"fmt"
	"math"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// ProtocolVersion selects the encoding of messages. Nodes of different releases share a shard during an upgrade.
type ProtocolVersion uint64

// The versions that this build speaks. The oldest is that of release 0.3.0.
const (
	OldestProtocolVersion ProtocolVersion = 5
	// TaggedProtocolVersion is the first version whose hellos and messages end with tagged fields.
	TaggedProtocolVersion ProtocolVersion = 6
	NewestProtocolVersion                 = TaggedProtocolVersion
)

// MessageType says which fields of a Message are set.
type MessageType uint8

// The values are part of the peer format. Each request is even, and its response follows it.
const (
	// MessageAppend carries entries, or none as a heartbeat, and requests a promise.
	MessageAppend MessageType = iota
	MessageAppendResponse
	// MessagePreVote asks whether the receiver would vote for the sender in Term+1.
	MessagePreVote
	MessagePreVoteResponse
	MessageVote
	MessageVoteResponse
	// MessageRelease ends the promises to a leader that has given up its lease.
	MessageRelease
	MessageReleaseResponse
	// MessageProbe asks for the receiver's last log position.
	MessageProbe
	MessageProbeResponse
	// MessageSnapshot carries one chunk of a snapshot. The core leaves the transfer to its caller.
	MessageSnapshot
	MessageSnapshotResponse
	// MessageQuery asks for the receiver's commit index. Only members of a shard with
	// FeatureVersionConfirmedCommits send it.
	MessageQuery
	MessageQueryResponse
	// MessageLeaderSilent says that the sender hears no leader, and MessageLeaderHeard that it does. Like a query, they
	// need FeatureVersionConfirmedCommits.
	MessageLeaderSilent
	MessageLeaderHeard
	// MessagePing measures a round trip between followers. Only members of a shard with FeatureVersionRegistry send it.
	MessagePing
	MessagePingResponse
	messageTypeCount
)

var messageTypeNames = [messageTypeCount]string{
	"Append", "AppendResponse", "PreVote", "PreVoteResponse", "Vote", "VoteResponse",
	"Release", "ReleaseResponse", "Probe", "ProbeResponse", "Snapshot", "SnapshotResponse", "Query", "QueryResponse",
	"LeaderSilent", "LeaderHeard",
	"Ping", "PingResponse",
}

func (t MessageType) String() string { return messageTypeNames[t] }

func (t MessageType) isResponse() bool { return t%2 == 1 }

// Release states that Leader has irrevocably given up Term and its lease.
type Release struct {
	Leader NodeID
	Term   Term
	// Successor, unless None, campaigns at once while the other nodes wait.
	Successor NodeID
}

// Message is the unit of communication between the nodes of a shard.
type Message struct {
	Type     MessageType
	From, To NodeID
	// Term is the sender's current term.
	Term Term
	// History is that of Term.
	History History
	// Generation is that of the sender's directory.
	// ReceiverGeneration is, in an Append, the one that the leader's log records for the receiver.
	Generation, ReceiverGeneration Generation
	// IsRejected marks a negative response, the ProbeResponse of a recovering node, and the LeaderSilent or
	// LeaderHeard of a node that cannot serve reads.
	IsRejected bool
	// Position is, by type:
	//   - Append: the entry before Entries;
	//   - rejected AppendResponse: the last entry that may match the leader's log;
	//   - PreVote, Vote and their responses: the candidate's last entry;
	//   - Probe and ProbeResponse: the sender's last entry.
	Position Position
	// Nonce is the follower's nonce in Probe, ProbeResponse and AppendResponse, and in an Append
	// that has a RecoveryIndex or a RequestedPromise. In Snapshot and its response it numbers the transfer, and in Ping the ping,
	// unless it is a checkNonce.
	// In a PreVoteResponse it is the number of terms that the candidate must skip (unverified_term.go).
	Nonce uint64
	// Release is the newest release that the sender knows. Append and its response omit it.
	Release Release

	// SenderCommit, unless nil, describes the sender's commit. ConflictingCommit is the one that has stopped the sender (conflict.go).
	SenderCommit, ConflictingCommit *CommitSummary

	// Round is the round of an Append, or the newest round that an AppendResponse acknowledges.
	Round Round
	// Match is, in an Append, the highest index that the follower has acknowledged to this
	// leader; in an AppendResponse, the highest index that is durable and matches the leader.
	Match Index
	// FeatureVersion is, in an Append, that of the leader's log; in an AppendResponse, that of the follower's build.
	FeatureVersion FeatureVersion
	// Latency is the sender's. In an Append, a value other than 0 asks for the follower's; in an
	// AppendResponse, 0 means unknown, and RoundTrip is the latency without that of the disk.
	Latency, RoundTrip time.Duration

	// Duration is the longest promise that the sender of an Append requests in its term. RequestedPromise, unless 0, is the one
	// that it requests now. A receiver that ignores it keeps the longest, which is safe.
	Duration, RequestedPromise time.Duration
	Commit                     Index
	Entries                    []Entry
	// RecoveryIndex, unless 0, is a committed entry that readmits the follower with Nonce.
	RecoveryIndex Index
	// IsLagging is the receiver's PeerStatus.IsLagging.
	IsLagging bool

	// Received is the highest index, durable or not, at which the follower matches the leader.
	Received     Index
	IsRecovering bool
	// Grant, unless 0, lets the leader send entries to the machine service of the follower.
	Grant GrantID
	// SenderTime is the follower's raw clock, from which the leader measures drift.
	SenderTime clock.Instant
	// StateHash is the hash of the follower's state at index Applied or, in an Append, of a majority's.
	// The core leaves both to its caller.
	Applied   Index
	StateHash uint64
	// IsOutOfMemory says, in an AppendResponse, that the follower's state must not grow. The core leaves it to its caller.
	IsOutOfMemory bool
	// DiskProgressAge, unless 0, is in an AppendResponse the time since the end of a disk operation that the
	// follower's log write waited for. The core leaves it to its caller.
	DiskProgressAge time.Duration

	// Precedence is set in a PreVote and a Vote.
	Precedence Precedence
	// RequestTerm is the term of the vote request or release that a response answers. In a Probe and its
	// response it is the time of setProbeTime.
	RequestTerm Term
	// Promise is, in a ProbeResponse, the sender's newest promise, without its Lock. In a LeaderHeard
	// it names the leader that the sender hears.
	Promise PromiseRecord
	// IsStalled says, in a ProbeResponse, that the sender cannot vote, for example because its disk is stalled.
	IsStalled bool
	// Committed is, in a ProbeResponse, the newest entry that the sender knows to be committed.
	Committed Position

	// Confirmed is the sender's confirmed index, in an Append, a Query and its response.
	Confirmed Index
	// CommitAck is the last index that the sender has synced and knows to be committed.
	CommitAck Index
	// CommitTerm, unless 0, is in a Query and its response a term by which Committed was committed.
	CommitTerm Term
	// LeaderAck is the sender's own in an Append, and the highest that it has received in a Query and its response.
	LeaderAck LeaderAck
	// Query numbers a Query and its response. It is 0 in a response that only reports a sync.
	Query QueryNumber
	// RequestsEntries asks, in a Probe, for the entries that the sender lacks. Previous is the entry
	// at the sender's commit index in a Probe, and the entry before Entries in a ProbeResponse.
	RequestsEntries bool
	Previous        Position

	// Snapshot describes the snapshot of which Chunk is number Sequence, from 0.
	Snapshot SnapshotMetadata
	Sequence uint64
	Chunk    []byte
	IsLast   bool
}

// AppendMessage appends the encoding of message.
func AppendMessage(buffer []byte, message *Message, version ProtocolVersion) []byte {
	buffer = appendPositionalFields(buffer, message)
	if version < TaggedProtocolVersion {
		return buffer
	}
	return taggedMessageFields.AppendFields(buffer, message)
}

func appendPositionalFields(buffer []byte, message *Message) []byte {
	buffer = wire.AppendUint(buffer, message.Type)
	buffer = wire.AppendUint(buffer, message.From)
	buffer = wire.AppendUint(buffer, message.To)
	buffer = wire.AppendUint(buffer, message.Term)
	buffer = wire.AppendUint(buffer, message.FeatureVersion)
	buffer = AppendGeneration(AppendGeneration(buffer, message.Generation), message.ReceiverGeneration)
	buffer = wire.AppendBool(buffer, message.IsRejected)
	buffer = appendPosition(buffer, message.Position)
	buffer = wire.AppendUint(buffer, message.Nonce)
	buffer = AppendHistory(buffer, message.History)
	switch message.Type {
	case MessageAppend:
		buffer = wire.AppendUint(buffer, message.Round)
		buffer = wire.AppendUint(buffer, message.Match)
		buffer = wire.AppendUint(buffer, message.Duration)
		buffer = wire.AppendUint(buffer, message.Commit)
		buffer = wire.AppendUint(buffer, message.RecoveryIndex)
		buffer = wire.AppendUint(wire.AppendBool(buffer, message.IsLagging), message.Confirmed)
		buffer = wire.AppendUint(buffer, message.Latency)
		buffer = AppendEntries(appendLeaderAck(buffer, message.LeaderAck), message.Entries)
		return wire.AppendUint(wire.AppendUint(AppendChecksums(buffer, message.Entries), message.Applied), message.StateHash)
	case MessageAppendResponse:
		buffer = wire.AppendUint(buffer, message.Round)
		buffer = wire.AppendUint(buffer, message.Match)
		buffer = wire.AppendUint(buffer, message.Received)
		buffer = wire.AppendBool(buffer, message.IsRecovering)
		buffer = wire.AppendUint(buffer, message.SenderTime)
		buffer = wire.AppendUint(wire.AppendBool(buffer, message.IsOutOfMemory), message.CommitAck)
		buffer = wire.AppendUint(wire.AppendUint(buffer, message.Latency), message.RoundTrip)
		buffer = wire.AppendUint(buffer, message.DiskProgressAge)
		return wire.AppendUint(wire.AppendUint(buffer, message.Applied), message.StateHash)
	case MessageQuery, MessageQueryResponse:
		return appendReport(buffer, message)
	case MessageSnapshot, MessageSnapshotResponse:
		buffer = AppendSnapshotMetadata(buffer, message.Snapshot)
		buffer = wire.AppendBytes(buffer, EncodeRegistry(message.Snapshot.Registry))
		buffer = wire.AppendUint(buffer, message.Sequence)
		buffer = wire.AppendBool(buffer, message.IsLast)
		return wire.AppendBytes(buffer, message.Chunk)
	default:
		buffer = wire.AppendUint(buffer, message.Release.Leader)
		buffer = wire.AppendUint(buffer, message.Release.Term)
		buffer = wire.AppendUint(buffer, message.Release.Successor)
		buffer = wire.AppendUint(buffer, message.RequestTerm)
		buffer = wire.AppendBool(buffer, message.IsStalled)
		buffer = appendPromise(buffer, message.Promise)
		if message.Type == MessageProbeResponse {
			buffer = appendPosition(buffer, message.Committed)
		}
		if message.hasPrecedence() {
			buffer = wire.AppendUint(buffer, message.Precedence)
		}
		return appendLogCopy(buffer, message)
	}
}

func (m *Message) hasPrecedence() bool { return m.Type == MessagePreVote || m.Type == MessageVote }

// DecodeMessage decodes data into message, whose Entries slice it reuses. The result does not
// alias data.
func DecodeMessage(data []byte, message *Message, version ProtocolVersion) error {
	reader := wire.NewReader(data)
	*message = Message{
		Type:    MessageType(reader.ReadBounded(uint64(messageTypeCount - 1))),
		From:    ReadNodeID(&reader),
		To:      ReadNodeID(&reader),
		Term:    readTerm(&reader),
		Entries: message.Entries[:0],
	}
	message.FeatureVersion = readFeatureVersion(&reader)
	message.Generation, message.ReceiverGeneration = ReadGeneration(&reader), ReadGeneration(&reader)
	message.IsRejected, message.Position, message.Nonce = reader.ReadBool(), readPosition(&reader), reader.ReadUint()
	message.History = ReadHistory(&reader)
	switch message.Type {
	case MessageAppend:
		message.Round, message.Match = Round(reader.ReadUint()), readIndex(&reader)
		message.Duration = readPromiseDuration(&reader)
		message.Commit, message.RecoveryIndex = readIndex(&reader), readIndex(&reader)
		message.IsLagging, message.Confirmed = reader.ReadBool(), readIndex(&reader)
		message.Latency = readLatency(&reader)
		message.LeaderAck = readLeaderAck(&reader)
		message.Entries = ReadEntries(&reader, message.Entries)
		ReadChecksums(&reader, message.Entries)
		message.Applied, message.StateHash = readIndex(&reader), reader.ReadUint()
		if len(message.Entries) > 0 && message.Entries[0].Index != message.Position.Index+1 {
			reader.Fail("entry %d does not follow index %d", message.Entries[0].Index, message.Position.Index)
		}
	case MessageAppendResponse:
		message.Round, message.Match, message.Received = Round(reader.ReadUint()), readIndex(&reader), readIndex(&reader)
		message.IsRecovering, message.SenderTime = reader.ReadBool(), clock.Instant(reader.ReadUint())
		message.IsOutOfMemory, message.CommitAck = reader.ReadBool(), readIndex(&reader)
		message.Latency, message.RoundTrip = readLatency(&reader), readLatency(&reader)
		message.DiskProgressAge = time.Duration(reader.ReadBounded(math.MaxInt64))
		message.Applied, message.StateHash = readIndex(&reader), reader.ReadUint()
	case MessageQuery, MessageQueryResponse:
		readReport(&reader, message)
	case MessageSnapshot, MessageSnapshotResponse:
		message.Snapshot = ReadSnapshotMetadata(&reader)
		message.Snapshot.Registry = ReadRegistry(&reader)
		message.Sequence, message.IsLast = reader.ReadBounded(math.MaxInt64), reader.ReadBool()
		message.Chunk = bytes.Clone(reader.ReadBytes())
	default:
		message.Release = Release{Leader: ReadNodeID(&reader), Term: readTerm(&reader), Successor: ReadNodeID(&reader)}
		message.RequestTerm, message.IsStalled, message.Promise = readTerm(&reader), reader.ReadBool(), readPromise(&reader)
		if message.Type == MessageProbeResponse {
			message.Committed = readPosition(&reader)
		}
		if message.hasPrecedence() {
			message.Precedence = Precedence(reader.ReadBounded(math.MaxUint8))
		}
		readLogCopy(&reader, message)
	}
	if version >= TaggedProtocolVersion {
		taggedMessageFields.ReadFields(&reader, message)
	}
	if err := reader.Finish(); err != nil {
		return fmt.Errorf("peer message: %w", err)
	}
	return nil
}

// String describes the message on one line, without the data of its entries.
func (m *Message) String() string {
	text := fmt.Sprintf("n%d->n%d %v term=%d", m.From, m.To, m.Type, m.Term)
	appendIf := func(condition bool, format string, arguments ...any) {
		if condition {
			text += fmt.Sprintf(format, arguments...)
		}
	}
	appendIf(m.Round != 0, " round=%d", m.Round)
	appendIf(m.Position != Position{}, " position=%d/%d", m.Position.Index, m.Position.Term)
	appendIf(len(m.Entries) > 0, " entries=%d", len(m.Entries))
	appendIf(m.Type == MessageAppend, " commit=%d", m.Commit)
	appendIf(m.Type == MessageAppendResponse, " match=%d", m.Match)
	appendIf(m.Committed != Position{}, " committed=%d/%d", m.Committed.Index, m.Committed.Term)
	appendIf(m.RecoveryIndex != 0, " recovery-index=%d", m.RecoveryIndex)
	appendIf(m.Release.Term != 0, " release=n%d/%d", m.Release.Leader, m.Release.Term)
	appendIf(m.Type == MessageSnapshot, " snapshot=%d chunk=%d", m.Snapshot.Index, m.Sequence)
	appendIf(m.IsRecovering, " recovering")
	appendIf(m.IsRejected, " rejected")
	return text
}
