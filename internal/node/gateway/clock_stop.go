package gateway

// detectClockStop precedes each batch of replies.
func (b *backend) detectClockStop() {
	if b.isClockRunning != nil && !b.isClockRunning() {
		b.suspension.RecordStop(b.readClock())
	}
}

func (b *backend) areLeasesSuspended() bool { return b.suspension.IsActive(b.coarseTime) }
