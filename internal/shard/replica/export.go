package replica

import "github.com/bellhaven-pay/leasekv/internal/shard/raft"

// readFunction adapts a function to ReadWaiter.
type readFunction func(error)

func (f readFunction) CompleteRead(err error) { f(err) }

// ConfirmIndex calls done with an index that includes every write acknowledged before this call.
// The errors are those of WaitForRead.
func (r *Replica) ConfirmIndex(done func(raft.Index, error)) {
	if err := r.WaitForQuorumRead(readFunction(func(err error) { done(r.core.GetStatus().AppliedIndex, err) })); err != nil {
		done(0, err)
	}
}

// RequestSnapshot returns the index of the stored snapshot, for Store.OpenSnapshot. If that is
// below minIndex and this node has applied minIndex, it starts a new one. The caller repeats the
// call until the result suffices. Indexes grow across epochs, so an obsolete state never does.
func (r *Replica) RequestSnapshot(minIndex raft.Index) raft.Index {
	if r.snapshots.newestIndex < minIndex && r.core.GetStatus().AppliedIndex >= minIndex {
		// The caller would otherwise wait for two snapshots.
		if task := r.snapshots.current; task != nil && task.isPaced && task.metadata.Index < minIndex && !r.snapshots.isRequested && !task.isCommitting {
			r.endSnapshot()
		}
		r.snapshots.isRequested = true
	}
	return r.snapshots.adoptedIndex
}
