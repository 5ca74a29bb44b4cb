package adminclient

import "fmt"

// checkConflicts returns an error for the nodes whose committed entries their leader lacks.
func (s ClusterStatus) checkConflicts() error {
	var failures []error
	for _, shard := range s.Shards {
		for _, member := range shard.Members {
			if member.Status != nil && member.Status.Replica.HasConflict {
				failures = append(failures, fmt.Errorf("shard %d: %s", shard.Shard, member.Status.Replica.ExclusionCause))
			}
		}
	}
	return joinErrors(failures)
}
