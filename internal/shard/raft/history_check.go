package raft

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
)

// AdmitMessage reports whether the caller may pass message to HandleMessage, and otherwise the cause,
// which is nil if this node only has no use for it. It adopts the sender's history where that is safe:
//
//   - A leader was elected by a majority. So an empty node follows any leader, and a node with data
//     follows a leader of the same origin in a later epoch.
//   - A node that missed a recover of its own epoch follows any member, which may need its vote, once
//     that epoch has started. A fence alone may be all that an interrupted command has done.
//
// So a single node on a foreign directory changes no term and no log, and keeps its own.
func (c *Core) AdmitMessage(message *Message) (isAdmitted bool, cause error) {
	local, remote := c.GetHistory(), message.History
	if defect.HistoryUnchecked {
		return true, nil
	}
	if err := remote.Settings.CheckMatch(local.Settings); err != nil {
		return false, fmt.Errorf("its cluster file differs: %w", err)
	}
	if c.isLoaded && c.IsEmpty() {
		return c.admitToEmptyNode(message), nil
	}
	localEpoch, remoteEpoch, isFromLeader := c.state.Term.GetEpoch(), message.Term.GetEpoch(), message.Type == MessageAppend
	if remoteEpoch <= localEpoch {
		delete(c.directory.suspension.laterEpochs, message.From)
	}
	if message.Term == 0 && (message.Type == MessageProbe || message.Type == MessageProbeResponse && message.ProbeResponse.IsRecovering) {
		// The restart check needs the answers of empty nodes, which have no history.
		message.Release = Release{}
		return !c.isSuspended(), nil
	}
	cause = remote.CheckSender(remoteEpoch, isFromLeader, local, localEpoch)
	if remoteEpoch > localEpoch && !isFromLeader && remote.CheckOrigin(local) == nil {
		if err := c.checkEpochEvidence(message); err != nil {
			return false, err
		}
		if cause != nil && c.isLoaded {
			c.recordLaterEpoch(message.From, remoteEpoch)
		}
	}
	if cause != nil {
		return false, cause
	}
	if c.isLoaded && (remoteEpoch > localEpoch || remoteEpoch == localEpoch && isFromLeader && remote != local) {
		c.adoptHistory(remote, remoteEpoch)
	}
	return !c.isSuspended(), nil
}

// checkEpochEvidence returns an error unless message proves that its epoch has started, which
// requires a fenced majority, and its sender is not known to be removed.
func (c *Core) checkEpochEvidence(message *Message) error {
	epoch, members := message.Term.GetEpoch(), c.GetCommittedMembership()
	if message.Term == epoch.getFirstTerm() && message.GetPosition().Term < message.Term {
		return fmt.Errorf("%w: it was fenced for epoch %d by a restore or recover that has not started that epoch", ErrForeignHistory, epoch)
	}
	// A node that joined after this membership has a higher ID than all of its members.
	if _, isMember := members.FindMember(message.From); !isMember && slices.ContainsFunc(members, func(member Member) bool { return member.ID > message.From }) {
		return fmt.Errorf("%w: it is in epoch %d, but was removed from the shard", ErrForeignHistory, epoch)
	}
	return nil
}

// admitToEmptyNode lets an empty node exchange probes, but take a term or a release only from a leader.
func (c *Core) admitToEmptyNode(message *Message) bool {
	if message.Type == MessageAppend || defect.WipedNodeVotes && message.Term > 0 {
		c.state.History = History{}
		c.adoptHistory(message.History, message.Term.GetEpoch())
		return true
	}
	message.Term, message.Release = 0, Release{}
	return message.Type == MessageProbe || message.Type == MessageProbeResponse
}

// adoptHistory keeps the values that the sender, which may run an earlier release, does not know.
func (c *Core) adoptHistory(remote History, epoch Epoch) {
	local := c.state.History
	remote.InitRecordHash, remote.BackupSource = cmp.Or(remote.InitRecordHash, local.InitRecordHash), cmp.Or(remote.BackupSource, local.BackupSource)
	if epoch == c.state.Term.GetEpoch() && remote.EpochID == 0 {
		remote.EpochID, remote.AncestorLimit = local.EpochID, local.AncestorLimit
	}
	if remote.Origin != 0 {
		// A node that joined later learns the initial members only from its peers.
		c.state.History.Settings.InitialMembersHash = cmp.Or(local.Settings.InitialMembersHash, remote.Settings.InitialMembersHash)
	}
	c.enterHistory(remote, epoch)
}

// enterHistory changes the history and the term together, so that one write makes both durable.
func (c *Core) enterHistory(history History, epoch Epoch) {
	if history.Settings = c.state.History.Settings; history.Origin != 0 {
		history.Settings = c.GetHistory().Settings
	}
	c.state.History = history
	if term := epoch.getFirstTerm(); term > c.state.Term {
		c.handleHigherTerm(term)
		clear(c.directory.suspension.laterEpochs)
	}
}

// GetHistory returns the history that this node states to its peers, with the configured settings.
func (c *Core) GetHistory() History {
	history := c.state.History
	history.Settings = FixedSettings{
		ShardCount: c.config.Settings.ShardCount, InitialMembersHash: cmp.Or(c.config.Settings.InitialMembersHash, history.Settings.InitialMembersHash),
	}
	return history
}

// AssignOrigin gives an empty node the origin of a new cluster.
func (c *Core) AssignOrigin(origin HistoryID) {
	if c.IsEmpty() {
		c.enterHistory(History{Origin: origin}, 0)
	}
}

// AssignInitRecordHash identifies the history of a node that has no origin.
func (c *Core) AssignInitRecordHash(hash HistoryID) {
	if history := &c.state.History; history.Origin == 0 {
		history.InitRecordHash = cmp.Or(history.InitRecordHash, hash)
	}
}

// StoreSettings records that the data matches the configured settings.
func (c *Core) StoreSettings() { c.state.History.Settings = c.GetHistory().Settings }
