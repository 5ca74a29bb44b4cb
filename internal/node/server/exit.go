package server

import "github.com/bellhaven-pay/leasekv/internal/protocol/unordered"

// AnnounceExit closes each connection of a Go client or a gateway whose requests are all answered, with a marker that says so.
// The outcome of a write that crosses the close would otherwise be unknown. It must not run inside HandleInput.
func (s *NodeServer) AnnounceExit() {
	for c := range s.connections {
		// A connection that is ending may have withheld the reply to an executed request.
		isAnswered := !c.isEnding && c.session.IsEmpty() && c.streamRead == nil && !c.node.hasDeferredReads() && !c.node.IsTruncated()
		if isAnswered && (c.node.verifiesIdentity || c.node.isGateway) {
			c.session.AddReply(unordered.AppendExit(nil))
			c.closeAfterReplies()
		}
	}
}
