package eventloop

// A proxy's request passes several sockets. If each iteration reads all and then writes all, every hop takes most of
// an iteration. Stages let the process function put each write directly behind the read that causes it.

// Stage numbers the groups of client connections whose events the process function dispatches, from 1.
type Stage uint8

// SetStage leaves the events of the connection to DispatchStage, unless stage is 0.
func (c *Conn) SetStage(stage Stage) { c.loop.sources[c.fd].stage = stage }

// DispatchStage handles this iteration's events of stage. The process function must call it for each stage in use.
func (l *Loop) DispatchStage(stage Stage) {
	for _, event := range l.events[:l.eventCount] {
		if source := &l.sources[event.Fd]; source.stage == stage {
			source.handleEvent(event.Events)
		}
	}
}

// FlushOutput writes Output now instead of at the end of the iteration, unless that is bulk work.
func (c *Conn) FlushOutput() {
	if c.isDirty && c.CountUnsent() < BulkSize && !c.hasBulkOutput && !c.loop.areClientsCut {
		c.writeOutput(BulkSize)
		c.isDirty = true // It is still in Loop.dirtyConns.
	}
}
