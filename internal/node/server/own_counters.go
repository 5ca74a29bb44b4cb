package server

// GetOwnCounters returns the counters of the requests that this process has answered itself.
func (s *Server) GetOwnCounters() *Counters { return &s.counters }
