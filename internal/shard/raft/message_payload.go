package raft

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// Append is the payload of MessageAppend.
type Append struct {
	Previous Position
	Round    Round
	// Match is the highest index that the follower has acknowledged to this leader.
	Match             Index
	Commit, Confirmed Index
	LeaderAck         LeaderAck
	// MaxPromise is the longest promise that the leader requests in its term. RequestedPromise, unless 0, is the one
	// that it requests now. A receiver that ignores it keeps the longest, which is safe.
	MaxPromise, RequestedPromise time.Duration
	// RecoveryIndex, unless 0, is a committed entry that readmits the follower.
	RecoveryIndex Index
	// Nonce is that of the process for which RecoveryIndex and RequestedPromise are meant.
	Nonce uint64
	// ReceiverGeneration and FeatureVersion are what the leader's log records.
	ReceiverGeneration Generation
	FeatureVersion     FeatureVersion
	// IsLagging is the receiver's PeerStatus.IsLagging.
	IsLagging bool
	// Latency, unless 0, is the leader's, and asks for the follower's.
	Latency time.Duration
	// StateHash is the hash of a majority's state at index Applied. The core leaves both to its caller.
	Applied   Index
	StateHash uint64
}

// AppendResponse is the payload of MessageAppendResponse.
type AppendResponse struct {
	// Round is the newest round that the follower acknowledges.
	Round Round
	// Received is the highest index at which the follower matches the leader, and Match the highest of those that is durable.
	Match, Received Index
	// CommitAck is the last index that the follower has synced and knows to be committed.
	CommitAck Index
	// Hint is, if IsRejected, the last entry that may match the leader's log.
	Hint                     Position
	IsRejected, IsRecovering bool
	// FeatureVersion is that of the follower's build.
	FeatureVersion FeatureVersion
	// Nonce identifies the follower's process or recovery.
	Nonce uint64
	// Grant, unless 0, lets the leader send entries to the machine service of the follower.
	Grant GrantID
	// SenderTime is the follower's raw clock, from which the leader measures drift.
	SenderTime clock.Instant
	// Latency is the follower's, or 0 if it is unknown. RoundTrip omits the latency of the disk.
	Latency, RoundTrip time.Duration

	// The core leaves the remaining fields to its caller. StateHash is the hash of the follower's state at index Applied.
	Applied   Index
	StateHash uint64
	// DiskProgressAge, unless 0, is the time since the end of a disk operation that the follower's log write waited for.
	DiskProgressAge time.Duration
	// IsOutOfMemory says that the follower's state must not grow, and IsMemoryCritical that it has little of its reserve left too.
	IsOutOfMemory, IsMemoryCritical bool
	// WallTime, unless 0, is the follower's, in Unix milliseconds.
	WallTime int64
	// SnapshotIndex, unless 0, is that of a snapshot that the follower could send to another.
	SnapshotIndex Index
}

// VoteRequest is the payload of MessagePreVote and MessageVote.
type VoteRequest struct {
	// Last is the candidate's last entry.
	Last       Position
	Precedence Precedence
}

// VoteResponse is the payload of MessagePreVoteResponse and MessageVoteResponse.
type VoteResponse struct {
	// RequestTerm and Last are those of the request.
	RequestTerm Term
	Last        Position
	IsRejected  bool
	// TermGap is, for a pre-vote, the number of terms that the candidate must skip (unverified_term.go).
	TermGap Term
	// WallTime is as in AppendResponse. A pre-vote has none.
	WallTime int64
}

// ReleaseResponse is the payload of MessageReleaseResponse.
type ReleaseResponse struct{ ReleasedTerm Term }

// Probe is the payload of MessageProbe.
type Probe struct {
	// Nonce identifies the sender's process or recovery. SendTime is its raw clock, and 0 if that is negative.
	Nonce    uint64
	SendTime clock.Instant
	// Last and Committed are the entries at the sender's last index and commit index.
	Last, Committed Position
	// RequestsEntries asks for the entries that the sender lacks.
	RequestsEntries bool
}

// ProbeResponse is the payload of MessageProbeResponse.
type ProbeResponse struct {
	// Nonce and SendTime are those of the probe.
	Nonce    uint64
	SendTime clock.Instant
	// Last is the sender's last entry, and Committed the newest that it knows to be committed.
	Last, Committed, Previous Position
	// Promise is the sender's newest promise, without its Lock.
	Promise PromiseRecord
	// FeatureVersion is that of the log from which the entries are.
	FeatureVersion FeatureVersion
	IsRecovering   bool
	// CannotVote has any cause that time does not end, such as a stalled disk.
	CannotVote bool
}

// SnapshotChunk is the payload of MessageSnapshot.
type SnapshotChunk struct {
	Metadata SnapshotMetadata
	// Sequence numbers the chunks of the transfer TransferNumber, from 0.
	TransferNumber, Sequence uint64
	Data                     []byte
	IsLast                   bool
	// MemorySize is that of the sender's state, and CopyCount its Core.CountCurrentCopies. Release 0.5.0 sends neither.
	MemorySize int64
	CopyCount  int
	// Leader is None unless it has delegated the transfer to the sender.
	Leader NodeID
}

// SnapshotResponse is the payload of MessageSnapshotResponse. It acknowledges the chunks up to Sequence, or refuses the transfer.
type SnapshotResponse struct {
	TransferNumber, Sequence uint64
	IsRejected               bool
	// KnownFiles accompanies the acknowledgement of chunk 0. It lists the files of request IDs that need not be sent.
	KnownFiles string
	// Delegation is zero unless a leader sends the message. Sequence is then the first chunk that the target lacks.
	Delegation TransferDelegation
}

// TransferDelegation asks a follower to send its snapshot at Index to Target.
type TransferDelegation struct {
	Target NodeID
	Index  Index
	// WindowSize and CopyCount are the leader's Core.GetWindowSize and Core.CountCurrentCopies.
	WindowSize, CopyCount int
}

// CommitReport is the payload of MessageQuery and MessageQueryResponse.
type CommitReport struct {
	// Query numbers the queries of the process with Nonce. Both are 0 in a response that only reports a sync.
	Query QueryNumber
	Nonce uint64
	// Committed is the entry at the sender's commit index.
	Committed, Previous Position
	// CommitTerm, unless 0, is a term by which Committed was committed.
	CommitTerm Term
	// CommitAck is the last index that the sender has synced and knows to be committed.
	CommitAck, Confirmed Index
	// LeaderAck is the highest that the sender has received.
	LeaderAck LeaderAck
	// FeatureVersion is that of the sender's log.
	FeatureVersion FeatureVersion
	// IsAbstaining says that the sender may have forgotten a commit.
	IsAbstaining bool
}

// SilenceReportKind says whether the sender of a SilenceReport awaits an answer or gives one.
type SilenceReportKind uint64

// The values are part of the peer format.
const (
	silenceRequest SilenceReportKind = iota + 1
	silenceAnswer
)

// SilenceReport is the payload of MessageLeaderSilent and MessageLeaderHeard.
type SilenceReport struct {
	Kind             SilenceReportKind
	CannotServeReads bool
	// Leader, unless None, is the leader of LeaderTerm that the sender hears.
	Leader     NodeID
	LeaderTerm Term
}

// Ping is the payload of MessagePing and MessagePingResponse.
type Ping struct {
	// Nonce is an encoded checkNonce, or for checkKindNone and checkKindDelivery the kind and a number.
	Nonce uint64
}
