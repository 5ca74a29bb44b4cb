package raft

import (
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// delegation is the core's side of a Grant. No handler deals with it:
//
//   - HandleMessage and AdvanceTimers first consume what the service has done, so no answer omits it.
//   - A message closes the grant unless keepsGrant lists it. So does every primitive that changes the term, ends a
//     leadership, begins a recovery or adds other entries than delegable ones of the term.
//   - Any other change of the hard state or the leader closes it in AdvanceTimers, before that change has any effect outside the core.
//   - consumeProgress panics if the term or the log has nevertheless left the grant.
type delegation struct {
	core  *Core
	grant Grant
	// id is 0 while the service only syncs this node's writes, or does nothing for it.
	id GrantID
	// state and leader are constant while id is.
	state  HardState
	leader NodeID
	// entryTime is that of the last consumption of entries.
	entryTime clock.Instant
	// publishedCommit is the newest that the service of id has published, and therefore stores.
	publishedCommit Index
	routing         routing
	permits         permits
}

// keepsGrant reports whether the handler of message neither votes nor adopts a term.
func (n *localNode) keepsGrant(message *Message) bool {
	switch message.Type {
	case MessageVote:
		// The promise refuses the request, unless the release in it ends that promise.
		return n.isPromised() && message.Release.Term < n.promise.term
	case MessagePreVote, MessageProbe, MessagePing, MessagePingResponse, MessageLeaderSilent, MessageLeaderHeard:
		return true
	case MessageAppend, MessageAppendResponse, MessageQuery, MessageQueryResponse, MessageProbeResponse, MessageSnapshotResponse:
		return message.Term <= n.state.Term
	}
	return false
}

// prepareMessage precedes the handler of message.
func (d *delegation) prepareMessage(message *Message) {
	if !d.core.keepsGrant(message) && !defect.GrantKeptInNewTerm {
		d.closeGrant()
	} else if message.Type != MessageQuery || !defect.QuerySkipsConsumption {
		d.consumeProgress()
	}
}

// closeGrant returns once the core holds everything that the service has acknowledged or ever will.
func (d *delegation) closeGrant() {
	if d.grant == nil || !d.core.isLoaded {
		return
	}
	if defect.CloseDropsRecords {
		d.forgetGrant()
	}
	d.grant.CloseGrant()
	d.consumeProgress()
}

// prepareTerm precedes a change of the term.
func (d *delegation) prepareTerm() {
	if defect.GrantKeptInNewTerm {
		d.forgetGrant()
	} else {
		d.closeGrant()
	}
}

// prepareEntries precedes the addition of entries to the log.
func (d *delegation) prepareEntries(entries ...Entry) {
	c := d.core
	isUncovered := func(entry Entry) bool {
		return (entry.Term != c.state.Term || !entry.IsDelegable()) && !c.log.containsPosition(Position{entry.Index, entry.Term})
	}
	if d.grant != nil && slices.ContainsFunc(entries, isUncovered) {
		d.closeGrant()
		if c.leader != nil {
			c.leader.undelegableIndex = entries[len(entries)-1].Index
		}
	}
}

func (d *delegation) forgetGrant() {
	if d.id != 0 && d.core.leader != nil {
		d.endRoutes()
	}
	d.id, d.publishedCommit, d.routing = 0, 0, routing{}
}

// consumeProgress returns nil without a Grant.
func (d *delegation) consumeProgress() *GrantProgress {
	c := d.core
	if d.grant == nil || !c.isLoaded {
		return nil
	}
	progress := d.grant.TakeProgress()
	if d.id == 0 {
		return progress
	}
	if c.state.Term != d.state.Term || (c.leader != nil) != (d.leader == c.config.ID) {
		c.failInvariant("the grant of term %d and leader %d was not closed", d.state.Term, d.leader)
	}
	d.publishedCommit = progress.Commit
	d.takeSequencedEntries()
	d.addSyncedEntries(progress.Entries)
	if c.leader != nil {
		d.consumeAcknowledgements(progress)
	} else {
		d.consumeAppends(progress)
	}
	if progress.ID != d.id {
		d.forgetGrant()
	}
	return progress
}

// addSyncedEntries never refuses an entry, because the service may have acknowledged it.
func (d *delegation) addSyncedEntries(entries []Entry) {
	c, log := d.core, &d.core.log
	for _, entry := range entries {
		if entry.Index > log.getLastIndex() && c.leader == nil {
			log.appendEntries(entry)
		} else if !log.containsPosition(Position{entry.Index, entry.Term}) {
			c.failInvariant("the log lacks entry %d of term %d, which the machine service has synced", entry.Index, entry.Term)
		}
	}
	if len(entries) > 0 {
		synced := entries[len(entries)-1].Index
		log.stable, log.writing, log.submitted = max(log.stable, synced), max(log.writing, synced), max(log.submitted, synced)
		d.entryTime = c.now.Raw
	}
}

func (d *delegation) consumeAppends(progress *GrantProgress) {
	c, state := d.core, &d.core.follower
	wasReported := state.reported >= state.received
	if count := len(progress.Entries); count > 0 {
		state.received = max(state.received, progress.Entries[count-1].Index)
	}
	c.log.advanceCommit(progress.Commit)
	if progress.LeaderAck > c.query.getLeaderAckIndex() {
		c.query.recordLeaderAck(LeaderAck{Index: progress.LeaderAck, Leader: d.leader, Generation: c.GetGeneration(d.leader)}, c.log.commit)
	}
	if wasReported {
		// The service has acknowledged the rest, and a response would only wake the leader.
		state.reported, state.reportedAck = state.received, max(state.reportedAck, progress.Commit)
	}
}

// advanceGrant consumes, and then starts or ends the delegation as the state of the core allows.
func (d *delegation) advanceGrant() {
	c, progress := d.core, d.consumeProgress()
	switch {
	case progress == nil || progress.ID == 0:
	case d.id != 0:
		if c.state != d.state || d.findDelegatingLeader() != d.leader {
			d.closeGrant()
		}
	case c.IsStateDurable() && progress.Start.Term == c.state.Term && c.log.stable >= progress.Start.Index:
		if leader := d.findDelegatingLeader(); leader == c.config.ID || leader != None && c.follower.received >= progress.Start.Index {
			d.id, d.state, d.leader = progress.ID, c.state, leader
		}
	}
}

// findDelegatingLeader returns the leader of the term, or None unless this node would itself do all that the service does for it.
func (d *delegation) findDelegatingLeader() NodeID {
	c := d.core
	switch {
	case !c.isPromiseDurable() || c.state.IsRecovering || c.state.IsRollbackSuspected || c.isRemoved || c.hasConflict() || c.isSuspended():
	case c.leader != nil:
		if c.log.applied >= c.leader.firstIndex && c.countOwnVote() == 1 && c.GetFeatureVersionAt(c.log.applied) >= FeatureVersionConfirmedCommits {
			return c.config.ID
		}
	case c.state.Term > c.release.newest.Term && !c.restart.isRestartCheckRunning() && c.restart.canAcknowledge() && c.CheckFeatureSupport() == nil:
		return c.follower.leader
	}
	return None
}

// getServiceCommit returns the newest commit that a leader's service may have announced. Unlike consumeProgress it only extends the log.
func (d *delegation) getServiceCommit() Index {
	if d.id == 0 || defect.ReadIgnoresServiceCommit {
		return 0
	}
	commit := max(d.grant.GetCommit(), d.routing.serviceCommit)
	if commit > d.core.log.getLastIndex() && !defect.ReadIgnoresSequenced {
		d.takeSequencedEntries()
	}
	return min(commit, d.core.log.getLastIndex())
}

// mergeEntries is raftLog.mergeEntries for entries from peer.
func (c *Core) mergeEntries(peer NodeID, entries []Entry) {
	if c.delegation.prepareEntries(entries...); c.log.mergeEntries(entries) {
		c.emitEvent(EventLogTruncated, peer)
	}
}
