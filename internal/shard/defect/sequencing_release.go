//go:build !defects

package defect

// Switches of sequencing. See sequencing_planted.go for the effect of each.
const (
	BothAppend                     = false
	SendBeforePublish              = false
	PermitTimeStands               = false
	PermitReadingStale             = false
	PermitNeverExpires             = false
	StreamContinues                = false
	ReadIgnoresSequenced           = false
	SharedReadIgnoresSequenced     = false
	SharedReadIgnoresSequencedTime = false
	ScriptIgnoresSequenced         = false
)
