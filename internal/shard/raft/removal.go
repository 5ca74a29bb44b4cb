package raft

// MarkRemoved reports that the removal of this node is committed. Its own log never shows that.
func (c *Core) MarkRemoved() { c.isRemoved = true }

// IsRemoved reports whether MarkRemoved was called.
func (c *Core) IsRemoved() bool { return c.isRemoved }

// IsPermitted limits a removed node to its own probes. Their answers name a committed entry that it
// lacks, which keeps it from voting even if it restarts without knowing of its removal.
func (c *Core) IsPermitted(message *Message) bool {
	if message.From == c.config.ID {
		return !c.isRemoved || message.Type == MessageProbe
	}
	return !c.isRemoved || message.Type == MessageProbeResponse
}
