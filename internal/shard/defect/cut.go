package defect

// CutDefect is a weakened rule of commit timestamps and cuts. Cut selects one.
type CutDefect string

// The weakened rules.
const (
	WallTimeUnlimited       CutDefect = "a timestamp follows a wall clock that is ahead of the majority"
	StepOmitsTimestamp      CutDefect = "the step of a move carries no timestamp"
	CutOmitsReplay          CutDefect = "each shard stays at the time of its copy"
	CutIncludesLaterRecords CutDefect = "a copy gets the records after the cut too"
	CutIgnoresMoves         CutDefect = "a copy gets no records of the later owners of its slots"
)
