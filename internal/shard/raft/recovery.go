package raft

import "github.com/bellhaven-pay/leasekv/internal/shard/defect"

// A recovering node may have lost entries, votes and promises, so it does not vote, campaign,
// release or count in a quorum. Its responses carry a fresh nonce, for which the leader appends
// an entry. A majority commits that entry without the node. This proves that the leader is
// current, and it defeats any candidate for whom the node voted and forgot, since that
// candidate's log lacks the entry. With the entry durable, the node is a voter again.
// The entry also supersedes the node's earlier directories (generation.go).

// beginRecovery is called when the leader shows that this node holds less than it acknowledged.
func (c *Core) beginRecovery() {
	if c.state.IsRecovering {
		return
	}
	c.delegation.closeGrant()
	c.state.IsRecovering = true
	c.follower.recoveryIndex = 0
	c.restart.endCheck()
	c.election.dropPendingGrant()
	c.renewNonce()
	c.emitEvent(EventAcknowledgedEntriesLost, c.follower.leader)
}

func (c *Core) finishRecovery() {
	c.state.IsRecovering, c.state.Generation = false, Generation{Index: c.follower.recoveryIndex, Term: c.state.Term}
	if c.state.Vote == None {
		// The node may have voted in this term and forgotten it.
		c.state.Vote = c.follower.leader
	}
	c.emitEvent(EventRecoveryFinished, c.follower.leader)
}

// handleRecoveryRequest forgets what a follower acknowledged before it lost its state.
func (l *leaderState) handleRecoveryRequest(follower *progress, request *Message) {
	if request.AppendResponse.Nonce == follower.replacedNonce && l.isResponsive(follower) {
		// Two processes have this ID. The later request prevails, or each would restart the other's recovery.
		return
	}
	replacedNonce, replacedGrant := follower.recoveryNonce, follower.route.grant
	if *follower = l.newProgress(follower.id); defect.RoundIgnoresGeneration {
		follower.route.grant = replacedGrant
	}
	follower.replacedNonce = replacedNonce
	follower.isRecovering, follower.recoveryNonce = true, request.AppendResponse.Nonce
	follower.minRound = l.round + 1
	follower.lastResponse = l.now.Raw
	follower.recoveryIndex = l.appendRecoveryEntry(request)
	l.emitEvent(EventRecoveryRequested, follower.id)
}

// IsEmpty reports whether this node has never been activated and has never followed a leader.
// A known commit proves that the shard had data, and would refuse the logs of a new one.
func (c *Core) IsEmpty() bool {
	return c.state.IsRecovering && c.state.Promise.Term == 0 && c.log.getLastIndex() == 0 && c.state.KnownCommit == Position{}
}

// ActivateNode makes an empty node a voter of a new shard. The caller must know that the node's
// directory was created for this shard's initialization. A node that is not empty is left to
// its leader to readmit.
func (c *Core) ActivateNode() {
	if !c.IsEmpty() {
		return
	}
	c.state.IsRecovering = false
	if c.config.PreferredLeader != None && c.config.PreferredLeader != c.config.ID {
		c.election.postponeCampaign()
	}
}
