package adminclient

import (
	"cmp"
	"fmt"
	"strings"
)

// ListRollbackWarnings returns the signs of a rollback that exclude no node.
func (s ClusterStatus) ListRollbackWarnings() (warnings []string) {
	for _, shard := range s.Shards {
		for _, member := range shard.Members {
			warnings = append(warnings, describeRollbackEvidence(member)...)
		}
	}
	return warnings
}

func describeRollbackEvidence(member MemberStatus) (problems []string) {
	if member.Status == nil {
		return nil
	}
	replica := &member.Status.Replica
	if id := replica.IgnoredRecoveryID; id != "" {
		problems = append(problems, fmt.Sprintf("node %d has ignored --recover=%s, which an earlier start applied "+
			"(remove the flag, and if the volume was restored since, run leasekv mark-restored)", member.ID, id))
	}
	if files := replica.TruncatedFiles; len(files) > 0 {
		problems = append(problems, fmt.Sprintf("node %d has saved replaced writes that may have been acknowledged in %s "+
			"(see docs/backup.md#saved-writes)", member.ID, strings.Join(files, ", ")))
	}
	return problems
}

// checkConflicts returns an error for the nodes whose committed entries contradict those of another node.
func (s ClusterStatus) checkConflicts() error {
	var failures []error
	for _, shard := range s.Shards {
		for _, member := range shard.Members {
			if member.Status != nil && member.Status.Replica.HasConflict {
				failures = append(failures, fmt.Errorf("shard %d: %s", shard.Shard, cmp.Or(member.Status.Replica.ConflictCause, member.Status.Replica.ExclusionCause)))
			}
		}
	}
	return joinErrors(failures)
}
