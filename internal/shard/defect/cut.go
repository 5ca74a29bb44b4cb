package defect

// CutDefect is a weakened rule of commit timestamps and cuts. Cut selects one.
type CutDefect string

// The weakened rules.
const (
	WallTimeUnlimited  CutDefect = "a timestamp follows a wall clock that is ahead of the majority"
	StepOmitsTimestamp CutDefect = "the step of a move carries no timestamp"
)
