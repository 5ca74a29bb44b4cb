package raft

// Observation says for which entries a node's memory is evidence. If the node ever knew that an entry after Start was
// committed, this process still does. No rule of the core depends on it.
type Observation struct {
	// Start is the term and the commit index of the first leader that this process has seen with VoterCount voters. It is zero before that.
	Start      Position `json:"start"`
	VoterCount int      `json:"voter_count"`
	// CommitTerm is the term of the last committed entry.
	CommitTerm Term `json:"commit_term"`
}

// observeLeader takes an upper bound of the indexes that the leader of the current term has committed so far.
func (c *Core) observeLeader(commit Index) {
	voterCount := 0
	for _, member := range c.log.getMembership() {
		if !member.IsLearner {
			voterCount++
		}
	}
	if voterCount != c.observation.VoterCount {
		c.observation = Observation{Start: Position{Index: commit, Term: c.state.Term}, VoterCount: voterCount}
	}
}

func (c *Core) getObservation() Observation {
	observation := c.observation
	if observation.VoterCount > 0 {
		observation.CommitTerm = c.log.getPosition(c.log.commit).Term
	}
	return observation
}
