package raft

import (
	"cmp"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// A restarted node cannot tell whether a peer's newer log ends in uncommitted entries or in writes that
// a rollback erased. Instead of waiting for that peer to be elected, it copies the entries from the answers
// to its probes. If its own log is too far behind for that, it relays them to the possible candidates. The
// ordinary log comparison then protects those writes, with no timeout (journal/restart-check-copies-logs.md).
//
// A log is a prefix of the log of the leader of its last term, so a copy acts as a delayed append of
// that leader. It is never acknowledged and commits nothing.

// copyRetryDivisor gives, from the election timeout, the interval between requests for entries that could not be merged.
const copyRetryDivisor = 2

// maxRepeatedCopySize is the size of entries that every answer may repeat, because it fits one packet with them.
const maxRepeatedCopySize = 1 << 10

// logSuffix is consecutive entries of some log, and the position of the entry before them.
type logSuffix struct {
	previous Position
	entries  []Entry
	// featureVersion is that of the log.
	featureVersion FeatureVersion
}

func (s logSuffix) getLastPosition() Position {
	if len(s.entries) == 0 {
		return Position{}
	}
	last := &s.entries[len(s.entries)-1]
	return Position{Index: last.Index, Term: last.Term}
}

// newProbe requests entries only up to the first answer of peer, because no rollback erased later ones.
// After that answer, a node that has a leader receives them from the leader.
func (c *Core) newProbe(peer NodeID) *Probe {
	probe := &Probe{Nonce: c.nonce, SendTime: max(c.now.Raw, 0), Last: c.log.getLastPosition(), Committed: c.log.getPosition(c.log.commit)}
	if c.restart != nil {
		peerLog, hasAnswered := c.restart.logs[peer]
		probe.RequestsEntries = !hasAnswered || probe.Last.IsBefore(peerLog) && c.GetLeader() == None && !c.isCopyRedundant(peer)
	}
	return probe
}

// receivedCopy is this node's last entry and term when an answer with entries arrived.
type receivedCopy struct {
	last Position
	term Term
	time clock.Instant
}

// isCopyRedundant reports whether peer has recently sent entries that did not extend the log, and would send them again.
func (c *Core) isCopyRedundant(peer NodeID) bool {
	received, found := c.restart.receivedCopies[peer]
	return found && received.last == c.log.getLastPosition() && received.term == c.state.Term && c.now.Raw.Sub(received.time) < c.scaleTimeout(copyRetryDivisor)
}

// sendProbeAnswer drops an answer whose entries must wait. Without them it would support the campaign of a
// node that lacks relayed entries.
func (c *Core) sendProbeAnswer(probe *Message, answer Message) {
	size := 0
	for _, entry := range answer.Entries {
		size += entryOverhead + len(entry.Data)
	}
	if size <= maxRepeatedCopySize {
		c.sendMessage(answer)
	} else if c.admitDelivery(probe.From, probe.Probe.Last) {
		c.sendDelivery(answer)
	}
}

// findMissingEntries returns the entries for the answer to probe. Requested entries follow the sender's last
// entry; its commit index, if the logs diverge; or this node's confirmed index, if both precede getCopyStart.
func (c *Core) findMissingEntries(probe *Message) logSuffix {
	// A recovering node accepts no entries and echoes no pings.
	if c.restart != nil && probe.Generation != PendingGeneration {
		// The receiver attributes the entries to this node's own log unless they are newer than that log.
		relayed := c.restart.relayed
		if !probe.Probe.Last.IsBefore(relayed.previous) && pickNewer(probe.Probe.Last, c.log.getLastPosition()).IsBefore(relayed.getLastPosition()) {
			return relayed
		}
	}
	if !probe.Probe.RequestsEntries || c.state.IsRecovering || !probe.Probe.Last.IsBefore(c.log.getLastPosition()) {
		return logSuffix{}
	}
	for _, previous := range [...]Position{probe.Probe.Last, probe.Probe.Committed, c.log.getPosition(c.log.confirmed)} {
		if previous.Index >= c.getCopyStart() && previous.Index < c.log.getLastIndex() && c.log.containsPosition(previous) {
			return logSuffix{previous, slices.Clone(c.log.getEntriesAfter(previous.Index, maxAppendSize)), c.log.getRegistry().FeatureVersion}
		}
	}
	return logSuffix{}
}

// getCopyStart returns the index up to which answers to probes omit entries. A leader sends its confirmed
// entries as appends, within the follower's window. Answers have no flow control, so a copy in each would
// delay those appends. After the first commit of its term, the answer's Committed protects every write.
func (c *Core) getCopyStart() Index {
	if c.leader != nil && c.log.confirmed >= c.leader.firstIndex {
		return max(c.log.base.Index, c.log.confirmed)
	}
	return c.log.base.Index
}

// copyEntries merges the entries of answer if they are from a newer log, or keeps them for other nodes.
func (c *Core) copyEntries(answer *Message) {
	suffix, last := logSuffix{answer.ProbeResponse.Previous, answer.Entries, answer.ProbeResponse.FeatureVersion}, c.log.getLastPosition()
	if check := c.restart; check != nil && len(answer.Entries) > 0 {
		if check.receivedCopies == nil {
			check.receivedCopies = map[NodeID]receivedCopy{}
		}
		check.receivedCopies[answer.From] = receivedCopy{last, c.state.Term, c.now.Raw}
	}
	source := pickNewer(answer.ProbeResponse.Last, suffix.getLastPosition())
	canAccept := c.leader == nil && !c.state.IsRecovering && source.Term <= c.state.Term && suffix.featureVersion <= c.config.FeatureVersion
	// A log can end in a later term and still lack a committed entry, as in figure 8 of the Raft paper.
	_, isContradicted := c.log.findContradiction(suffix.previous, suffix.entries)
	if len(suffix.entries) == 0 || !last.IsBefore(source) || !canAccept || isContradicted {
		return
	}
	// A log of an earlier term must not replace entries that this node has acknowledged to a later leader.
	canMerge := suffix.previous == last || c.log.containsPosition(suffix.previous) && source.Term >= c.state.Promise.Term
	if !canMerge || c.IsLogObsolete() {
		if check := c.restart; check != nil && check.relayed.getLastPosition().IsBefore(suffix.getLastPosition()) && check.relayed.getLastPosition().IsBefore(check.best) {
			check.relayed = logSuffix{suffix.previous, slices.Clone(suffix.entries), suffix.featureVersion}
		}
		return
	}
	first := slices.IndexFunc(suffix.entries, func(entry Entry) bool { return !c.log.containsPosition(Position{entry.Index, entry.Term}) })
	if first >= 0 && c.hasLogSpace() {
		c.mergeCopy(answer.From, suffix.entries[first:])
	}
}

func (c *Core) mergeCopy(peer NodeID, entries []Entry) {
	c.mergeEntries(peer, entries)
	// A suspected rollback has a stricter check, and after an append this process has acknowledged entries itself.
	if check := c.restart; check != nil && c.follower.leader == None && !c.state.IsRollbackSuspected {
		check.firstCopiedIndex = min(cmp.Or(check.firstCopiedIndex, entries[0].Index), entries[0].Index)
	}
	// A vote counts only for the log that it was granted to.
	c.election.withdrawCandidacy()
	c.contact.probeTime = 0
	c.emitEvent(EventEntriesCopied, peer)
}

// checkCopiedEntries starts recovery if this node had acknowledged, up to match, an entry that it then
// had to copy. The copy would otherwise hide the rollback, which may have erased votes too.
func (c *Core) checkCopiedEntries(match Index) {
	check := c.restart
	if check == nil || check.firstCopiedIndex == 0 {
		return
	}
	if match >= check.firstCopiedIndex {
		c.beginRecovery()
	}
	check.firstCopiedIndex = 0
}
