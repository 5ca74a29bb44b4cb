//go:build defects

package defect

import (
	"cmp"
	"fmt"
	"maps"
	"os"
)

// EnvironmentVariable names the one defect that a build with the tag "defects" plants.
const EnvironmentVariable = "LEASEKV_DEFECT"

var (
	// LeaseFromAck times the lease from the arrival of the acknowledgement instead of the send.
	LeaseFromAck bool
	// NoDriftMargin computes the effective lease as if max_clock_drift were 0.
	NoDriftMargin bool
	// NoPauseMargin computes the effective lease as if max_clock_pause were 0.
	NoPauseMargin bool
	// EarlierRoundCounts confirms a client's probe by a round that was sent before it.
	EarlierRoundCounts bool
	// NoClientDriftMargin lets a client time a whole election timeout.
	NoClientDriftMargin bool
	// LeaseOffIgnored keeps serving lease reads to a client whose own lease has ended.
	LeaseOffIgnored bool
	// WindowUnchecked lets a lease on short promises cover every read.
	WindowUnchecked bool
	// DelayedAppendShortens lets an append of an earlier round replace a longer promise.
	DelayedAppendShortens bool
	// NonceUnchecked lets an append to an earlier process replace the promise that a restart assumed.
	NonceUnchecked bool
	// RoundKeepsOwnPromise keeps a long lease after a later round has requested a shorter promise.
	RoundKeepsOwnPromise bool
	// ShortPromiseStored stores the first promise of a term instead of the longest possible one.
	ShortPromiseStored bool
	// ClockStopIgnored treats clocks that stand still as running.
	ClockStopIgnored bool
	// SharedLeaseKept leaves a lease published in shared memory after the node has given it up.
	SharedLeaseKept bool
	// SharedReadIgnoresLock reads a shared key table whose publication is withdrawn.
	SharedReadIgnoresLock bool
	// SharedReadIgnoresPending reads the keys of pending entries from shared memory.
	SharedReadIgnoresPending bool
	// SharedReadIgnoresExpiry reads from shared memory after the lease has expired.
	SharedReadIgnoresExpiry bool
	// SharedReadIgnoresStop reads from shared memory under a lease during which the clocks stood still.
	SharedReadIgnoresStop bool
	// SharedReadIgnoresMode gives a reader on the leader's machine lease reads in the read mode client-lease.
	SharedReadIgnoresMode bool
	// SharedReadIgnoresWindow reads from shared memory although the promises do not cover the reader's window.
	SharedReadIgnoresWindow bool
	// SharedReadIgnoresOwner reads from the shared memory of a node that has ended.
	SharedReadIgnoresOwner bool
	// GrantUnnamed omits the open grant from the batches of a node's own log.
	GrantUnnamed bool
	// PublishBeforeSync lets the machine service publish records before it has synced them.
	PublishBeforeSync bool
	// CheckpointOmitsEntries writes a batch without the entries that the node has consumed from a grant.
	CheckpointOmitsEntries bool
	// SharedRecordsDropped discards records of the shared log that no checkpoint covers.
	SharedRecordsDropped bool
	// SharedBootRecordIgnored accepts a shared log that ends before the batch in its boot record.
	SharedBootRecordIgnored bool
	// LostSharedLogIgnored starts without a recovery although the named shared log is missing or damaged.
	LostSharedLogIgnored bool
	// ClosedGrantAcknowledges lets the machine service acknowledge entries, commits and rounds under a closed grant.
	ClosedGrantAcknowledges bool
	// ServiceCommitUnpublished lets the machine service announce and acknowledge a commit that its node cannot see.
	ServiceCommitUnpublished bool
	// ServiceIgnoresOwner lets the machine service acknowledge for a node that has ended.
	ServiceIgnoresOwner bool
	// ServiceAcksBeforeSync lets a follower's machine service acknowledge entries that it has not synced.
	ServiceAcksBeforeSync bool
	// ServiceCountsUnsynced lets a leader's machine service count its own machine before the sync.
	ServiceCountsUnsynced bool
	// GrantKeptInNewTerm leaves the grant of a node open when it votes or adopts a term.
	GrantKeptInNewTerm bool
	// CloseDropsRecords closes a grant without passing its last records to the core.
	CloseDropsRecords bool
	// QuerySkipsConsumption answers a query without the commits that the machine service has acknowledged.
	QuerySkipsConsumption bool
	// ReadIgnoresServiceCommit answers a leader's reads without the commits that its machine service has announced.
	ReadIgnoresServiceCommit bool
	// ServiceAckRenewsLease counts a round that a machine service has answered as a promise.
	ServiceAckRenewsLease bool
	// ServiceCommitUnrecorded lets the machine service acknowledge a commit that a killed node's successor cannot find.
	ServiceCommitUnrecorded bool
	// SharedReadIgnoresService reads from shared memory without the commits that the machine service has announced.
	SharedReadIgnoresService bool
	// EarlierReaderRoundCounts confirms a read from shared memory with a round that was sent before its arrival.
	EarlierReaderRoundCounts bool
	// LogTimeUnconfirmed advances log time by the leader's clocks alone.
	LogTimeUnconfirmed bool
	// PromiseForgotten restarts a node without its stored promise.
	PromiseForgotten bool
	// LeaseKeptOnRelease keeps serving lease reads after a transfer has released the promises.
	LeaseKeptOnRelease bool
	// ReadBeforeApply serves reads before the first entry of the leader's term is applied.
	ReadBeforeApply bool
	// ReplyBeforeSync counts log entries as durable before they are synced.
	ReplyBeforeSync bool
	// HistoryUnchecked handles the messages of a node from another init or restore.
	HistoryUnchecked bool
	// ForeignDirectoryVotes runs a node on a directory of another incarnation than its machine's.
	ForeignDirectoryVotes bool
	// UnlistedDirectoryVotes lets a node vote with a directory that it has replaced since.
	UnlistedDirectoryVotes bool
	// RecordedLogEndIgnored lets a node vote with a directory that ends before the record in its identity directory.
	RecordedLogEndIgnored bool
	// RecordedGrantIgnored compares only the node's own log with that record.
	RecordedGrantIgnored bool
	// GrantEndIgnored omits the record that the machine service writes for a paused node.
	GrantEndIgnored bool
	// ForeignLeaderJoined lets an empty node follow a leader of another incarnation than its machine's.
	ForeignLeaderJoined bool
	// WipedNodeVotes lets a recovering node vote.
	WipedNodeVotes bool
	// SupersededNodeCounts counts the votes and acknowledgements of a directory that a recovery has replaced.
	SupersededNodeCounts bool
	// ReadWithoutCommit answers a read between two pipelined writes without a lease or the commit of the second.
	ReadWithoutCommit bool
	// ReadOvertaken keeps a read queued although the next write of its connection may execute.
	ReadOvertaken bool
	// RefusalOvertaken executes a write that was pipelined behind a refused one.
	RefusalOvertaken bool
	// ApplyBeforeConfirmation applies entries as soon as they are committed.
	ApplyBeforeConfirmation bool
	// UnsyncedCommitAck acknowledges the commit of entries that are not synced.
	UnsyncedCommitAck bool
	// QueryIgnoresCommits counts answers whose commit index is not applied.
	QueryIgnoresCommits bool
	// QueryIgnoresPending serves reads without a leader that a committed, unapplied entry affects.
	QueryIgnoresPending bool
	// RestartedNodeAnswers answers queries with the commit index that a restart found.
	RestartedNodeAnswers bool
	// EarlierQueryCounts counts the answers to earlier queries.
	EarlierQueryCounts bool
	// RelayKeepsTerm accepts relayed entries without the sender's term.
	RelayKeepsTerm bool
	// LeaseIgnoresPending serves lease reads that a committed, unapplied entry affects.
	LeaseIgnoresPending bool
	// FollowerAppliesCommit lets a follower apply a commit that its leader has not confirmed.
	FollowerAppliesCommit bool
	// DeposedLeaderApplies lets a leader that steps down apply its unconfirmed commits.
	DeposedLeaderApplies bool
	// RestartAppliesCommit replays unconfirmed commits after a restart.
	RestartAppliesCommit bool
	// BatchReportIgnored lets a node vote although a peer knows a batch that it lacks.
	BatchReportIgnored bool
	// ConflictAdoptsTerm adopts the term of a node whose commit contradicts the log.
	ConflictAdoptsTerm bool
	// ForkKeepsServing lets a node continue although it lacks a committed entry.
	ForkKeepsServing bool
	// UncommittedTailTrusted lets a history continue because it held, but had not committed, an entry that the other replaced.
	UncommittedTailTrusted bool
	// ConflictNotRelayed ignores the commit that has stopped a peer.
	ConflictNotRelayed bool
	// RestartForgetsCommit ignores the stored commit acknowledgement after a restart.
	RestartForgetsCommit bool
	// IdleCommitUnstored stores a commit only with the next entry.
	IdleCommitUnstored bool
	// TruncationUnsaved discards entries whose commit a power loss may have erased.
	TruncationUnsaved bool
	// RecoveringNodeAnswers lets a recovering node answer queries.
	RecoveringNodeAnswers bool
	// LearnerAnswerCounts counts the answers of nodes that are no voters.
	LearnerAnswerCounts bool
	// QueryUsesOldMembers counts answers by a membership that an applied entry has replaced.
	QueryUsesOldMembers bool
	// MembersChangeAtCommit changes the membership before the previous change is confirmed.
	MembersChangeAtCommit bool
	// PendingIgnoresExpiry serves lease reads of a key that a committed, unapplied entry expires.
	PendingIgnoresExpiry bool
	// PendingChecksOnlyKeys treats reads such as TTL and SCAN as if they depended only on the values of their arguments.
	PendingChecksOnlyKeys bool
	// PendingChecksFirstKey ignores the pending writes to all but the first key of a read.
	PendingChecksFirstKey bool
	// ReadOvertakesDeferred answers a read before a deferred read of the same key and connection.
	ReadOvertakesDeferred bool
	// DeferredJoinsOldWait resumes a read with an earlier one of its key, although a later entry affects it.
	DeferredJoinsOldWait bool
	// WaitCoversLaterReads answers reads with a confirmation that was requested before they arrived.
	WaitCoversLaterReads bool
	// ReadAfterFirstWrite evaluates a read between two pipelined writes right after the first.
	ReadAfterFirstWrite bool
	// NoDeduplication applies a repeated request ID again.
	NoDeduplication bool
	// WatchComparesValues lets a WATCH pass if its key was written and has its former value again.
	WatchComparesValues bool
	// WatchIgnoresExpiry lets a WATCH pass if its key has expired.
	WatchIgnoresExpiry bool
	// WatchOutlivesTerm checks a revision against the change log of another term.
	WatchOutlivesTerm bool
	// SnapshotOmitsChanges leaves the change log out of snapshots.
	SnapshotOmitsChanges bool
	// TransactionReadsLate evaluates a read of a transaction after the next write.
	TransactionReadsLate bool
	// AuthorizeChecksFirstKey approves an authorization that only its first key allows.
	AuthorizeChecksFirstKey bool
	// InitIgnoresLowerLimit judges an existing key by its own limit although INIT names a lower one.
	InitIgnoresLowerLimit bool
	// VoidDoesNotBlock forgets a void whose target has not arrived.
	VoidDoesNotBlock bool
	// VoidRefundsCapture lets a void refund the settled amount of a hold.
	VoidRefundsCapture bool
	// RefundIgnoresGeneration lets a payment change a balance that was started after it.
	RefundIgnoresGeneration bool
	// SetIgnoresHolds replaces and deletes keys with open holds.
	SetIgnoresHolds bool
	// ExpiryIgnoresDeadline ends a hold whose deadline was postponed after the leader proposed its expiry.
	ExpiryIgnoresDeadline bool
	// PendingIgnoresHoldKeys serves reads of the keys that a pending capture, void or expiry changes without naming them.
	PendingIgnoresHoldKeys bool
	// UpdateDropsUnixExpiry keeps only the TTL of a key whose value changes.
	UpdateDropsUnixExpiry bool
	// NamedLogReleased lets a node release a shared log that its own log still names.
	NamedLogReleased bool
	// SharedLogUsersIgnored deletes a shared log without unreleased records, although a node may name it.
	SharedLogUsersIgnored bool
	// NoFrameChecksum accepts a peer frame whatever its checksums.
	NoFrameChecksum bool
	// NoEntryChecksum sends, stores and applies a log entry whatever its checksum.
	NoEntryChecksum bool
	// UnconfirmedState lets a leader serve before a majority has confirmed its state hash.
	UnconfirmedState bool
)

// Switches maps the name of each defect to its switch.
var Switches = map[string]*bool{
	"lease-from-ack":            &LeaseFromAck,
	"no-drift-margin":           &NoDriftMargin,
	"no-pause-margin":           &NoPauseMargin,
	"earlier-round-counts":      &EarlierRoundCounts,
	"no-client-drift-margin":    &NoClientDriftMargin,
	"lease-off-ignored":         &LeaseOffIgnored,
	"window-unchecked":          &WindowUnchecked,
	"delayed-append-shortens":   &DelayedAppendShortens,
	"nonce-unchecked":           &NonceUnchecked,
	"round-keeps-own-promise":   &RoundKeepsOwnPromise,
	"short-promise-stored":      &ShortPromiseStored,
	"clock-stop-ignored":        &ClockStopIgnored,
	"log-time-unconfirmed":      &LogTimeUnconfirmed,
	"promise-forgotten":         &PromiseForgotten,
	"lease-kept-on-transfer":    &LeaseKeptOnRelease,
	"read-before-apply":         &ReadBeforeApply,
	"reply-before-sync":         &ReplyBeforeSync,
	"history-unchecked":         &HistoryUnchecked,
	"foreign-directory-votes":   &ForeignDirectoryVotes,
	"unlisted-directory-votes":  &UnlistedDirectoryVotes,
	"grant-end-ignored":         &GrantEndIgnored,
	"recorded-log-end-ignored":  &RecordedLogEndIgnored,
	"recorded-grant-ignored":    &RecordedGrantIgnored,
	"foreign-leader-joined":     &ForeignLeaderJoined,
	"wiped-node-votes":          &WipedNodeVotes,
	"superseded-node-counts":    &SupersededNodeCounts,
	"read-without-commit":       &ReadWithoutCommit,
	"read-overtaken":            &ReadOvertaken,
	"refusal-overtaken":         &RefusalOvertaken,
	"wait-covers-later-reads":   &WaitCoversLaterReads,
	"read-after-first-write":    &ReadAfterFirstWrite,
	"no-deduplication":          &NoDeduplication,
	"watch-compares-values":     &WatchComparesValues,
	"watch-ignores-expiry":      &WatchIgnoresExpiry,
	"watch-outlives-term":       &WatchOutlivesTerm,
	"snapshot-omits-changes":    &SnapshotOmitsChanges,
	"transaction-reads-late":    &TransactionReadsLate,
	"update-drops-unix-expiry":  &UpdateDropsUnixExpiry,
	"no-frame-checksum":         &NoFrameChecksum,
	"no-entry-checksum":         &NoEntryChecksum,
	"unconfirmed-state":         &UnconfirmedState,
	"apply-before-confirmation": &ApplyBeforeConfirmation,
	"unsynced-commit-ack":       &UnsyncedCommitAck,
	"query-ignores-commits":     &QueryIgnoresCommits,
	"query-ignores-pending":     &QueryIgnoresPending,
	"restarted-node-answers":    &RestartedNodeAnswers,
	"earlier-query-counts":      &EarlierQueryCounts,
	"relay-keeps-term":          &RelayKeepsTerm,
	"follower-applies-commit":   &FollowerAppliesCommit,
	"deposed-leader-applies":    &DeposedLeaderApplies,
	"restart-applies-commit":    &RestartAppliesCommit,
	"batch-report-ignored":      &BatchReportIgnored,
	"conflict-adopts-term":      &ConflictAdoptsTerm,
	"fork-keeps-serving":        &ForkKeepsServing,
	"uncommitted-tail-trusted":  &UncommittedTailTrusted,
	"conflict-not-relayed":      &ConflictNotRelayed,
	"restart-forgets-commit":    &RestartForgetsCommit,
	"idle-commit-unstored":      &IdleCommitUnstored,
	"truncation-unsaved":        &TruncationUnsaved,
	"recovering-node-answers":   &RecoveringNodeAnswers,
	"learner-answer-counts":     &LearnerAnswerCounts,
	"query-uses-old-members":    &QueryUsesOldMembers,
	"members-change-at-commit":  &MembersChangeAtCommit,
	"pending-ignores-expiry":    &PendingIgnoresExpiry,
	"pending-checks-only-keys":  &PendingChecksOnlyKeys,
	"pending-checks-first-key":  &PendingChecksFirstKey,
	"read-overtakes-deferred":   &ReadOvertakesDeferred,
	"deferred-joins-old-wait":   &DeferredJoinsOldWait,
	"lease-ignores-pending":     &LeaseIgnoresPending,

	"grant-unnamed":              &GrantUnnamed,
	"publish-before-sync":        &PublishBeforeSync,
	"checkpoint-omits-entries":   &CheckpointOmitsEntries,
	"shared-records-dropped":     &SharedRecordsDropped,
	"shared-boot-record-ignored": &SharedBootRecordIgnored,
	"named-log-released":         &NamedLogReleased,
	"shared-log-users-ignored":   &SharedLogUsersIgnored,
	"lost-shared-log-ignored":    &LostSharedLogIgnored,

	"closed-grant-acknowledges":   &ClosedGrantAcknowledges,
	"service-commit-unpublished":  &ServiceCommitUnpublished,
	"service-commit-unrecorded":   &ServiceCommitUnrecorded,
	"service-ignores-owner":       &ServiceIgnoresOwner,
	"service-acks-before-sync":    &ServiceAcksBeforeSync,
	"service-counts-unsynced":     &ServiceCountsUnsynced,
	"grant-kept-in-new-term":      &GrantKeptInNewTerm,
	"close-drops-records":         &CloseDropsRecords,
	"query-skips-consumption":     &QuerySkipsConsumption,
	"read-ignores-service-commit": &ReadIgnoresServiceCommit,
	"service-ack-renews-lease":    &ServiceAckRenewsLease,
	"shared-read-ignores-service": &SharedReadIgnoresService,
	"earlier-reader-round-counts": &EarlierReaderRoundCounts,

	"shared-lease-kept":           &SharedLeaseKept,
	"shared-read-ignores-lock":    &SharedReadIgnoresLock,
	"shared-read-ignores-pending": &SharedReadIgnoresPending,
	"shared-read-ignores-expiry":  &SharedReadIgnoresExpiry,
	"shared-read-ignores-stop":    &SharedReadIgnoresStop,
	"shared-read-ignores-mode":    &SharedReadIgnoresMode,
	"shared-read-ignores-window":  &SharedReadIgnoresWindow,
	"shared-read-ignores-owner":   &SharedReadIgnoresOwner,

	"authorize-checks-first-key": &AuthorizeChecksFirstKey,
	"init-ignores-lower-limit":   &InitIgnoresLowerLimit,
	"void-does-not-block":        &VoidDoesNotBlock,
	"void-refunds-capture":       &VoidRefundsCapture,
	"refund-ignores-generation":  &RefundIgnoresGeneration,
	"set-ignores-holds":          &SetIgnoresHolds,
	"expiry-ignores-deadline":    &ExpiryIgnoresDeadline,
	"pending-ignores-hold-keys":  &PendingIgnoresHoldKeys,
}

// processSwitches are those that only tests with processes can detect.
var processSwitches = map[string]*bool{
	"users-confirmed-alone": &UsersConfirmedAlone, "later-users-ignored": &LaterUsersIgnored,
	"gateway-never-detours": &GatewayNeverDetours, "timeout-keeps-write": &TimeoutKeepsWrite, "paced-write-is-overtaken": &PacedWriteIsOvertaken,
}

// addSwitches is for the initializer of a variable, which runs before init.
func addSwitches(added map[string]*bool) bool {
	maps.Copy(Switches, added)
	return true
}

func init() {
	name := os.Getenv(EnvironmentVariable)
	if name == "" {
		return
	}
	enabled := cmp.Or(Switches[name], processSwitches[name])
	if enabled == nil {
		panic(fmt.Sprintf("%s=%q names no defect", EnvironmentVariable, name))
	}
	*enabled = true
}
