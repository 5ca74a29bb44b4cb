package raft

import "fmt"

// EventKind names something that happened in a Core.
type EventKind string

// The kinds of events.
const (
	EventPreVoteStarted          EventKind = "pre-vote-started"
	EventCampaignStarted         EventKind = "campaign-started"
	EventElectionWon             EventKind = "election-won"
	EventVoteRefusedByPromise    EventKind = "vote-refused-by-promise"
	EventReleaseForTransfer      EventKind = "release-for-transfer"
	EventReleaseWithoutQuorum    EventKind = "release-without-quorum"
	EventReleaseOnHigherTerm     EventKind = "release-on-higher-term"
	EventReleaseAfterCrash       EventKind = "release-after-crash"
	EventReleaseOnCorruption     EventKind = "release-on-corruption"
	EventLateAppendIgnored       EventKind = "late-append-ignored"
	EventTransferAbandoned       EventKind = "transfer-abandoned"
	EventDiskStalled             EventKind = "disk-stalled"
	EventAppendRejected          EventKind = "append-rejected"
	EventEntriesRelayed          EventKind = "entries-relayed"
	EventConfirmedByPeers        EventKind = "confirmed-by-peers"
	EventLogTruncated            EventKind = "log-truncated"
	EventEntriesCopied           EventKind = "entries-copied"
	EventSnapshotTaken           EventKind = "snapshot-taken"
	EventSnapshotInstalled       EventKind = "snapshot-installed"
	EventRecoveryStarted         EventKind = "recovery-started"
	EventAcknowledgedEntriesLost EventKind = "acknowledged-entries-lost"
	EventRecoveryRequested       EventKind = "recovery-requested"
	EventRecoveryFinished        EventKind = "recovery-finished"
	EventDirectorySuperseded     EventKind = "directory-superseded"
	EventDirectoryRefused        EventKind = "directory-refused"
	EventMembershipChanged       EventKind = "membership-changed"
	EventFeatureVersionRaised    EventKind = "feature-version-raised"
	EventUpgradeRequired         EventKind = "upgrade-required"
	EventEpochFenced             EventKind = "epoch-fenced"
	EventEpochStarted            EventKind = "epoch-started"
	EventDriftExceeded           EventKind = "drift-exceeded"
)

// Event is a notable step of the protocol, for logs, metrics and test coverage.
type Event struct {
	Kind EventKind
	Term Term
	// Peer is the other node concerned, or None.
	Peer NodeID
}

// String returns the name of the event's kind.
func (e Event) String() string { return string(e.Kind) }

// DescribeEvent returns the event with its term and peer.
func (e Event) DescribeEvent() string {
	if e.Peer == None {
		return fmt.Sprintf("%s term=%d", e.Kind, e.Term)
	}
	return fmt.Sprintf("%s term=%d peer=n%d", e.Kind, e.Term, e.Peer)
}

func (n *localNode) emitEvent(kind EventKind, peer NodeID) {
	if n.config.OnEvent != nil {
		n.config.OnEvent(Event{Kind: kind, Term: n.state.Term, Peer: peer})
	}
}
