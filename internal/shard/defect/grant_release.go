//go:build !defects

package defect

// Switches of grants. See grant_planted.go for the effect of each.
const (
	ServiceCommitUnstored  = false
	StalledCommitUnstored  = false
	ReportOmitsSharedLog   = false
	FormerVoterCounts      = false
	AnyGrantReplayed       = false
	ReplayUnsynced         = false
	RoundIgnoresGeneration = false
)
