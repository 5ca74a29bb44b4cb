//go:build !defects

// Package defect holds the switches that plant one safety defect each, to show that the
// simulator and the fault tests detect it. Without the build tag "defects" every switch is
// the constant false, so the compiler removes the code that it guards.
package defect

// The switches. See planted.go for the effect of each.
const (
	LeaseFromAck            = false
	NoDriftMargin           = false
	NoPauseMargin           = false
	EarlierRoundCounts      = false
	NoClientDriftMargin     = false
	LeaseOffIgnored         = false
	WindowUnchecked         = false
	DelayedAppendShortens   = false
	NonceUnchecked          = false
	RoundKeepsOwnPromise    = false
	ShortPromiseStored      = false
	ClockStopIgnored        = false
	LogTimeUnconfirmed      = false
	PromiseForgotten        = false
	LeaseKeptOnRelease      = false
	ReadBeforeApply         = false
	ReplyBeforeSync         = false
	ForeignDirectoryVotes   = false
	UnlistedDirectoryVotes  = false
	RecordedLogEndIgnored   = false
	RecordedGrantIgnored    = false
	GrantEndIgnored         = false
	ForeignLeaderJoined     = false
	HistoryUnchecked        = false
	WipedNodeVotes          = false
	SupersededNodeCounts    = false
	ReadWithoutCommit       = false
	ReadOvertaken           = false
	RefusalOvertaken        = false
	WaitCoversLaterReads    = false
	ReadAfterFirstWrite     = false
	WatchComparesValues     = false
	WatchIgnoresExpiry      = false
	WatchOutlivesTerm       = false
	SnapshotOmitsChanges    = false
	TransactionReadsLate    = false
	NoDeduplication         = false
	AuthorizeChecksFirstKey = false
	InitIgnoresLowerLimit   = false
	VoidDoesNotBlock        = false
	VoidRefundsCapture      = false
	RefundIgnoresGeneration = false
	SetIgnoresHolds         = false
	ExpiryIgnoresDeadline   = false
	PendingIgnoresHoldKeys  = false
	UpdateDropsUnixExpiry   = false
	NoFrameChecksum         = false
	NoEntryChecksum         = false
	UnconfirmedState        = false
	ApplyBeforeConfirmation = false
	UnsyncedCommitAck       = false
	QueryIgnoresPending     = false
	QueryIgnoresCommits     = false
	RestartedNodeAnswers    = false
	EarlierQueryCounts      = false
	RelayKeepsTerm          = false
	FollowerAppliesCommit   = false
	DeposedLeaderApplies    = false
	RestartAppliesCommit    = false
	BatchReportIgnored      = false
	ConflictAdoptsTerm      = false
	ForkKeepsServing        = false
	UncommittedTailTrusted  = false
	ConflictNotRelayed      = false
	RestartForgetsCommit    = false
	IdleCommitUnstored      = false
	TruncationUnsaved       = false
	RecoveringNodeAnswers   = false
	LearnerAnswerCounts     = false
	QueryUsesOldMembers     = false
	MembersChangeAtCommit   = false
	PendingIgnoresExpiry    = false
	PendingChecksOnlyKeys   = false
	PendingChecksFirstKey   = false
	ReadOvertakesDeferred   = false
	DeferredJoinsOldWait    = false
	LeaseIgnoresPending     = false
)

// The switches of reads from shared memory.
const (
	SharedLeaseKept          = false
	SharedReadIgnoresLock    = false
	SharedReadIgnoresPending = false
	SharedReadIgnoresExpiry  = false
	SharedReadIgnoresStop    = false
	SharedReadIgnoresMode    = false
	SharedReadIgnoresWindow  = false
	SharedReadIgnoresOwner   = false
)

// The switches of the machine service's write path.
const (
	GrantUnnamed             = false
	PublishBeforeSync        = false
	CheckpointOmitsEntries   = false
	SharedRecordsDropped     = false
	SharedBootRecordIgnored  = false
	NamedLogReleased         = false
	SharedLogUsersIgnored    = false
	LostSharedLogIgnored     = false
	ClosedGrantAcknowledges  = false
	ServiceCommitUnpublished = false
	ServiceCommitUnrecorded  = false
	ServiceIgnoresOwner      = false
	ServiceAcksBeforeSync    = false
	ServiceCountsUnsynced    = false
	GrantKeptInNewTerm       = false
	CloseDropsRecords        = false
	QuerySkipsConsumption    = false
	ReadIgnoresServiceCommit = false
	SharedReadIgnoresService = false
	EarlierReaderRoundCounts = false
	ServiceAckRenewsLease    = false
)
