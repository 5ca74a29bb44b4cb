package adminclient

import (
	"cmp"
	"fmt"
)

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
