package defect

// MoveDefect is a weakened rule of slot moves. Move selects one.
type MoveDefect string

// The weakened rules.
const (
	ActivateBeforeRelease      MoveDefect = "the target activates before the source has released"
	CancelAfterRelease         MoveDefect = "the source cancels after it has released"
	FinishBeforeActivate       MoveDefect = "the source purges before the target has activated"
	DiscardOnStaleStatus       MoveDefect = "the target discards when a source replica does not know the move"
	LowerMoveIDAccepted        MoveDefect = "a shard accepts an ID below its highest"
	ExportsMixed               MoveDefect = "chunks of two exports are combined"
	EffectsAtAnyPosition       MoveDefect = "effects are appended at any position"
	ActivateOmitsRemainder     MoveDefect = "activation omits the remaining effects"
	ActivateNeedsEqualPosition MoveDefect = "activation refuses effects that the target has"
	ReleaseKeepsExpiredKeys    MoveDefect = "the release reports no expired keys"
	ImportKeepsSourceTimes     MoveDefect = "expiry times are not converted"
	WriteIgnoresOwnership      MoveDefect = "a write executes in a slot that is not served"
	HoldExpiryIgnoresOwnership MoveDefect = "a hold expires in a slot that is not served"
	ReadIgnoresOwnership       MoveDefect = "a read executes in a slot that is not served"
	WriteBehindRelease         MoveDefect = "a leader proposes a write behind the release of its slot"
	PendingIgnoresRelease      MoveDefect = "a read ignores a pending release"
	BackupSkipsCoverage        MoveDefect = "a backup is accepted without a copy of each slot"
	BackupUsesReleasedCopy     MoveDefect = "a backup accepts a released copy"
	EpochKeepsOwnership        MoveDefect = "a new epoch serves the slots of its seed"
	AssignWithoutAllFences     MoveDefect = "an assignment does not wait for every shard"
	AssignIgnoresVersion       MoveDefect = "an assignment selects any complete copy"
	FenceKeepsImport           MoveDefect = "a fence only reads the state of an import"
	ExportOmitsChangedRecords  MoveDefect = "an export omits the records that change before their turn"
	SnapshotOmitsTail          MoveDefect = "a snapshot omits the last effects on the moving slots"
	PurgeIgnoresLostSteps      MoveDefect = "a purge ends although one of its steps was lost"
	OtherEpochAccepted         MoveDefect = "a shard accepts steps that were planned for its earlier epoch"
)
