package raft

// ElectionCause says how the previous leadership ended, as far as a candidate knows.
type ElectionCause string

// The causes of elections.
const (
	// CauseFirstElection means that the node has never had a leader.
	CauseFirstElection ElectionCause = "first_election"
	// CauseLeaderTimeout means that the promise to the previous leader expired.
	CauseLeaderTimeout ElectionCause = "leader_timeout"
	// CauseTransfer means that the previous leader named a successor.
	CauseTransfer ElectionCause = "transfer"
	// CauseHigherTerm means that the previous leader saw a higher term and campaigns again.
	CauseHigherTerm ElectionCause = "higher_term"
	// CauseRelease means that the previous leader released its term without a successor, for
	// example after a crash or the loss of its quorum.
	CauseRelease ElectionCause = "release"
)

// ElectionCauses lists every ElectionCause.
var ElectionCauses = []ElectionCause{CauseFirstElection, CauseLeaderTimeout, CauseTransfer, CauseHigherTerm, CauseRelease}

// GetElectionCause returns the cause of the campaign that EventCampaignStarted is reporting.
func (c *Core) GetElectionCause() ElectionCause {
	switch release := c.release.newest; {
	case release.Term == 0 && c.promise.term == 0:
		return CauseFirstElection
	case release.Term < c.promise.term:
		return CauseLeaderTimeout
	case release.Successor == None:
		return CauseRelease
	case release.Successor == release.Leader:
		return CauseHigherTerm
	}
	return CauseTransfer
}
