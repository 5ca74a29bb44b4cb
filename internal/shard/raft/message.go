package raft

import "fmt"

// ProtocolVersion selects the encoding of messages. Nodes of different releases share a shard during an upgrade.
type ProtocolVersion uint64

// The versions that this build speaks. The oldest is that of release 0.5.0.
const (
	OldestProtocolVersion ProtocolVersion = 6
	// UsersProtocolVersion is the first version in which the peers of a secured shard state their users.
	UsersProtocolVersion  ProtocolVersion = 7
	NewestProtocolVersion                 = UsersProtocolVersion
)

// MessageType says which payload a Message has.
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

// Message is the unit of communication between the nodes of a shard: a header, and the payload of its type.
// A copy shares the payload. Like Entries, it is reused after Core.TakeMessages and by a MessageDecoder.
type Message struct {
	Type     MessageType
	From, To NodeID
	// Term is the sender's current term, and History is that of Term.
	Term    Term
	History History
	// Generation is that of the sender's directory.
	Generation Generation
	// Release is the subject of a MessageRelease. In the other types with controlFields, it is the newest that the sender knows.
	Release Release
	// SenderCommit, unless nil, describes the sender's commit. ConflictingCommit is the one that has stopped the sender (conflict.go).
	SenderCommit, ConflictingCommit *CommitSummary
	// Entries follow the entry Previous of an Append, a ProbeResponse or a CommitReport.
	Entries []Entry

	// Only the payload of Type is not nil. A MessageRelease has none.
	Append           *Append
	AppendResponse   *AppendResponse
	Vote             *VoteRequest
	VoteResponse     *VoteResponse
	ReleaseResponse  *ReleaseResponse
	Probe            *Probe
	ProbeResponse    *ProbeResponse
	Snapshot         *SnapshotChunk
	SnapshotResponse *SnapshotResponse
	Report           *CommitReport
	Silence          *SilenceReport
	Ping             *Ping
}

// GetPosition returns the entry that the payload is about, or zero. See commonFields.
func (m *Message) GetPosition() Position { return m.getCommonFields().position }

// IsNegative reports whether the sender refuses a request, is recovering, abstains or cannot serve reads.
func (m *Message) IsNegative() bool { return m.getCommonFields().isNegative }

// String describes the message on one line, without the data of its entries.
func (m *Message) String() string {
	text := fmt.Sprintf("n%d->n%d %v term=%d", m.From, m.To, m.Type, m.Term)
	appendIf := func(condition bool, format string, arguments ...any) {
		if condition {
			text += fmt.Sprintf(format, arguments...)
		}
	}
	describePosition := func(name string, position Position) {
		appendIf(position != Position{}, " %s=%d/%d", name, position.Index, position.Term)
	}
	var round Round
	switch m.Type {
	case MessageAppend:
		round = m.Append.Round
	case MessageAppendResponse:
		round = m.AppendResponse.Round
	}
	appendIf(round != 0, " round=%d", round)
	describePosition("position", m.GetPosition())
	appendIf(len(m.Entries) > 0, " entries=%d", len(m.Entries))
	switch m.Type {
	case MessageAppend:
		text += fmt.Sprintf(" commit=%d", m.Append.Commit)
		appendIf(m.Append.RecoveryIndex != 0, " recovery-index=%d", m.Append.RecoveryIndex)
	case MessageAppendResponse:
		text += fmt.Sprintf(" match=%d", m.AppendResponse.Match)
		appendIf(m.AppendResponse.IsRecovering, " recovering")
	case MessageProbeResponse:
		describePosition("committed", m.ProbeResponse.Committed)
	case MessageQuery, MessageQueryResponse:
		describePosition("committed", m.Report.Committed)
	case MessageSnapshot:
		text += fmt.Sprintf(" snapshot=%d chunk=%d", m.Snapshot.Metadata.Index, m.Snapshot.Sequence)
	}
	appendIf(m.Release.Term != 0, " release=n%d/%d", m.Release.Leader, m.Release.Term)
	appendIf(m.IsNegative(), " rejected")
	return text
}
