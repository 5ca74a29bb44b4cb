package server

// Share describes one of several Servers that look like one to clients. The zero value is a Server by itself.
type Share struct {
	// The connection limit is divided by Count.
	Index, Count int
	// SumCounters returns the counters of all, for INFO.
	SumCounters func() Counters
}

// AddConnections adds the counters of other that do not come from its Backend.
func (c *Counters) AddConnections(other Counters) {
	c.ConnectedClients += other.ConnectedClients
	c.BufferBytes += other.BufferBytes
	c.AcceptedConnections += other.AcceptedConnections
	c.RefusedConnections += other.RefusedConnections
	c.EvictedConnections += other.EvictedConnections
	c.InvalidRequests += other.InvalidRequests
	c.FailedAuthentications += other.FailedAuthentications
	c.ForbiddenRequests += other.ForbiddenRequests
}

func (s *Server) sumCounters() Counters {
	if s.settings.Share.SumCounters == nil {
		return s.counters
	}
	return s.settings.Share.SumCounters()
}

func (s *Server) getTotalConnectionLimit() int {
	return s.settings.MaxConnections * s.settings.Share.Count
}
