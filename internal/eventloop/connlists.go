package eventloop

import "slices"

// drainConns calls visit for the connections that are in list now. Those that visit adds remain.
func drainConns(list *[]*Conn, visit func(*Conn)) {
	count := len(*list)
	for index := range count {
		visit((*list)[index])
	}
	*list = slices.Delete(*list, 0, count)
}

func (l *Loop) presentResumedInput() {
	drainConns(&l.resumedConns, func(c *Conn) {
		c.isResumed = false
		if c.state == stateOpen && !c.isPaused && len(c.keptInput) > 0 {
			c.presentInput(c.keptInput)
		}
		if !c.isPaused {
			c.updateInterest()
		}
	})
}

// flushConns ends an iteration. Whatever a handler does here is completed by the next one.
func (l *Loop) flushConns() {
	drainConns(&l.dirtyConns[PriorityPeer], (*Conn).writeOutput)
	drainConns(&l.dirtyConns[PriorityClient], (*Conn).writeOutput)
	if len(l.closedConns) > 0 || len(l.resumedConns) > 0 {
		l.hasPendingWork = true
	}
	drainConns(&l.closedConns, (*Conn).releaseSocket)
}

// trackBuffers records a use of the connection's buffers, for trimBuffers.
func (c *Conn) trackBuffers() {
	c.wasUsedSinceTrimmed = true
	if c.isInLargeConns || !c.hasLargeBuffer() {
		return
	}
	c.isInLargeConns = true
	c.loop.largeConns = append(c.loop.largeConns, c)
	if !c.loop.trimTimer.IsScheduled() {
		c.loop.trimTimer.Reset(trimInterval)
	}
}

func (c *Conn) hasLargeBuffer() bool {
	return max(cap(c.Output), cap(c.keptInput)) > maxIdleBufferSize || c.hasTLSSession() && cap(c.tls.output) > maxIdleBufferSize
}

// trimBuffers frees the empty buffers of the connections that were unused for trimInterval.
func (l *Loop) trimBuffers() {
	l.largeConns = slices.DeleteFunc(l.largeConns, func(c *Conn) bool {
		if !c.wasUsedSinceTrimmed && len(c.Output) == 0 {
			c.Output = nil
		}
		if !c.wasUsedSinceTrimmed && len(c.keptInput) == 0 {
			c.keptInput = nil
		}
		if !c.wasUsedSinceTrimmed && c.hasTLSSession() && len(c.tls.output) == 0 {
			c.tls.output = nil
		}
		c.wasUsedSinceTrimmed, c.isInLargeConns = false, c.hasLargeBuffer()
		return !c.isInLargeConns
	})
	if len(l.largeConns) > 0 {
		l.trimTimer.Reset(trimInterval)
	}
}
