package replica

import "time"

// IsWindowCovered reports whether CheckLease suffices for the reads of a client that states window, or 0 for
// none. The result holds until the caller returns to the event loop.
func (r *Replica) IsWindowCovered(window time.Duration) bool { return r.core.IsWindowCovered(window) }

// GetLeasePromise returns the duration of the promises behind the last lease, or 0 if this node does not lead.
func (r *Replica) GetLeasePromise() time.Duration { return r.core.GetLeasePromise() }
