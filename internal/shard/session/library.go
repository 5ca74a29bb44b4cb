package session

// Library describes how the client's library handles a refusal. The zero value suits an unknown library.
type Library struct {
	// ResendsBatches is true if the library sends the requests of one call contiguously, reads all their replies,
	// and then resends those that got ASK together, each after ASKING.
	ResendsBatches bool
	// ResendsSeparately is true if the library routes each request anew after MOVED, and resends none after TRYAGAIN.
	ResendsSeparately bool
	// RequiresRedirect is true if only MOVED makes the library fetch another slot map.
	RequiresRedirect bool
}

// SetLibrary has no effect after a refusal, because that must end by the rule under which it began.
func (s *Session) SetLibrary(library Library) {
	if !s.refusal.isActive {
		s.library = library
	}
}

// MarkReadsIndependent declares that no write will depend on earlier reads, so that refused reads alone close no connection.
func (s *Session) MarkReadsIndependent() { s.hasIndependentReads = true }
