package replica

import "time"

// IsWritingEntries reports whether a log write with entries awaits its sync.
func (r *Replica) IsWritingEntries() bool { return len(r.write.Entries) > 0 }

// FlushBatch proposes the open batch without waiting for more writes, which would cost a lagging loop a whole iteration.
// Process must follow.
func (r *Replica) FlushBatch() {
	if r.writes.openCount > 0 && !r.hasFailed {
		r.closeBatch(r.options.Clock.Now())
	}
}

// RecordStall is that of raft.Core.
func (r *Replica) RecordStall(duration time.Duration) {
	r.core.RecordStall(r.options.Clock.Now().Raw, duration)
}
