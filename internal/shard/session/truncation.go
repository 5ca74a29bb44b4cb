package session

// If the redirects of a pipeline stall in the network, a library with SplitsAtTimeout times out. It then sends the
// redirected requests to their target and the unanswered ones to the leader, concurrently. The unanswered ones execute
// first unless the target leads, and the node cannot detect the stall in time. It therefore redirects only the first
// request of a pipeline to a guessed target, which makes the library reload its slot map, and fails the others.

// MalformedReply begins with no RESP type. See Library.SplitsAtClose.
const MalformedReply = "closed after a redirect: the unanswered requests were not executed\r\n"

// mustTruncate reports whether truncatePipeline must follow a redirect of the head request to address.
func (s *Session) mustTruncate(address string) bool {
	if !s.library.SplitsAtTimeout || !s.isGuess(address) {
		return false
	}
	// The part of a pipeline that is not parsed yet may hold a write.
	return s.nextWrite != nil && s.queue.count > 1 || s.IsFull() || s.isPipelineArriving()
}

// truncatePipeline fails all unanswered requests, none of which may be proposed, and closes the session.
func (s *Session) truncatePipeline() {
	*s.output = append(*s.output, MalformedReply...)
	s.isTruncated = true
	s.Close()
}

// IsTruncated reports whether the session has closed itself. The caller must then send the output and close the connection.
func (s *Session) IsTruncated() bool { return s.isTruncated }
