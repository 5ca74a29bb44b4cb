package raft

// EventReleaseOnRemoval means that a leader has learned of its own removal.
const EventReleaseOnRemoval EventKind = "release-on-removal"

// MarkRemoved reports that the removal of this node is committed. A node that has copied that entry
// in its restart check may have committed it as the leader.
func (c *Core) MarkRemoved() {
	if c.leader != nil {
		c.stepDown(None, EventReleaseOnRemoval)
	}
	c.DisableCampaigns()
	c.isRemoved = true
}

// IsRemoved reports whether MarkRemoved was called.
func (c *Core) IsRemoved() bool { return c.isRemoved }

// IsPermitted limits a removed node to its own release and probes. Their answers name a committed entry
// that it lacks, which keeps it from voting even if it restarts without knowing of its removal.
func (c *Core) IsPermitted(message *Message) bool {
	if message.From == c.config.ID {
		return !c.isRemoved || message.Type == MessageProbe || message.Type == MessageRelease
	}
	return !c.isRemoved || message.Type == MessageProbeResponse || message.Type == MessageReleaseResponse
}
