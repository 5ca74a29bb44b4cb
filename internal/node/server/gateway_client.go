package server

import "github.com/bellhaven-pay/leasekv/internal/sys/prefetch"

// GetInputOffset implements Client.
func (c *connection) GetInputOffset() int64 { return c.socket.GetInputOffset() }

// MeasureWaitingInput implements Client.
func (c *connection) MeasureWaitingInput() (endOffset int64) { return c.socket.MeasureWaitingInput() }

// IsInputStopped implements Client.
func (c *connection) IsInputStopped() bool { return c.isPaused || c.isEnding }

// AwaitsAcknowledgement implements Client.
func (c *connection) AwaitsAcknowledgement() bool { return c.socket.AwaitsAcknowledgement() }

// AreConnectionsScarce implements Client.
func (c *connection) AreConnectionsScarce() bool {
	return c.server.counters.ConnectedClients > c.server.settings.MaxConnections/2
}

// CloseOrphan implements Client.
func (c *connection) CloseOrphan() { c.closeAfterReplies() }

func (c *connection) watchInput() {
	if session, isGateway := c.session.(GatewaySession); isGateway {
		session.WatchInput()
	}
}

func (c *connection) exportSession() (state SessionState) {
	if session, isGateway := c.session.(GatewaySession); isGateway {
		state = session.ExportState()
	}
	return state
}

func (c *connection) importSession(state SessionState) {
	c.session.SetLeaseReads(!c.refusesLease)
	if session, isGateway := c.session.(GatewaySession); isGateway {
		session.ImportState(state)
	}
}

// AddRequestObjects implements eventloop.PrefetchHandler.
func (c *connection) AddRequestObjects(list *prefetch.List) { list.AddObject(c.session) }
