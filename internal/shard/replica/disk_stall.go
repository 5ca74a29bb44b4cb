package replica

// SetDiskStalled is raft.Core.SetDiskStalled.
func (r *Replica) SetDiskStalled(isStalled bool) { r.core.SetDiskStalled(isStalled) }
