package history

import "slices"

// CheckOperations checks the promises that depend on the replies alone, for a history in memory. operations is
// indexed by shard. It returns the verdicts that have findings.
func CheckOperations(run *Run, operations [][]Operation) []Verdict {
	report := newReport(run)
	for shard := range operations {
		report.checkReplies(shard, operations[shard], DefaultTimeout)
	}
	return slices.DeleteFunc(report.Verdicts, func(verdict Verdict) bool { return verdict.FindingCount == 0 })
}
