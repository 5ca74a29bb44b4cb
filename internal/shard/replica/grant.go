package replica

import "github.com/bellhaven-pay/leasekv/internal/shard/raft"

// maxDelegatedBatchCount bounds the entries in flight through the machine service. Further writes share the next entry
// and its wake-up (journal/machine-service.md).
const maxDelegatedBatchCount = 4

// busyDelegatedBatchCount replaces it on a busy machine, whose leaders would otherwise wait for CPUs (journal/service-process.md).
const busyDelegatedBatchCount = 1

// SetMachineBusy takes whether the machine service has a high rate of writes.
func (r *Replica) SetMachineBusy(isBusy bool) { r.isMachineBusy = isBusy }

// replicaGrant does for a submission what historyNetwork does for a message. The service verifies the checksums of the entries.
type replicaGrant struct {
	raft.Grant
	replica *Replica
}

func (r *Replica) newGrant() raft.Grant {
	if grant := r.options.Store.GetGrant(); grant != nil {
		return replicaGrant{grant, r}
	}
	return nil
}

func (g replicaGrant) SubmitEntries(submission *raft.Submission) bool {
	if permit := &submission.Permit; permit.Number != 0 {
		converted, _ := g.replica.convertLease(raft.SharedLease{Start: permit.Reading})
		permit.Reading = converted.Start
	}
	g.replica.publishSharedReads()
	return g.Grant.SubmitEntries(submission)
}

// isBatchDelegated reports whether the open batch need not wait, because the machine service shares its syncs among all shards.
func (r *Replica) isBatchDelegated() bool {
	maxBatchCount := maxDelegatedBatchCount
	if r.isMachineBusy {
		maxBatchCount = busyDelegatedBatchCount
	}
	return r.core.IsCommitDelegated() && r.writes.batches.GetLength() < maxBatchCount
}
