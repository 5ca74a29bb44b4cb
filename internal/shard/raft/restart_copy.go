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

// newProbe requests entries only up to the first answer in which peer is not recovering, because no rollback erased later ones.
// After that answer, a node that has a leader receives them from the leader.
func (g *restartGuard) newProbe(peer NodeID) *Probe {
	probe := &Probe{Nonce: g.nonce, SendTime: max(g.now.Raw, 0), Last: g.log.getLastPosition(), Committed: g.log.getPosition(g.log.commit)}
	if g.check != nil {
		peerLog := g.check.logs[peer]
		probe.RequestsEntries = !g.check.intact.containsNode(peer) || probe.Last.IsBefore(peerLog) && g.host.GetLeader() == None && !g.isCopyRedundant(peer)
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
func (g *restartGuard) isCopyRedundant(peer NodeID) bool {
	received, found := g.check.receivedCopies[peer]
	return found && received.last == g.log.getLastPosition() && received.term == g.state.Term && g.now.Raw.Sub(received.time) < g.scaleTimeout(copyRetryDivisor)
}

// sendProbeAnswer drops an answer whose entries must wait. Without them it would support the campaign of a
// node that lacks relayed entries.
func (g *restartGuard) sendProbeAnswer(probe *Message, answer Message) {
	size := 0
	for _, entry := range answer.Entries {
		size += entryOverhead + len(entry.Data)
	}
	if size <= maxRepeatedCopySize {
		g.host.sendMessage(answer)
	} else if g.deliveries.admitDelivery(probe.From, probe.Probe.Last) {
		g.deliveries.sendDelivery(answer)
	}
}

// findMissingEntries returns the entries for the answer to probe. Requested entries follow the sender's last
// entry; its commit index, if the logs diverge; or this node's confirmed index, if both precede getCopyStart.
func (g *restartGuard) findMissingEntries(probe *Message) logSuffix {
	// A recovering node accepts no entries and echoes no pings.
	if g.check != nil && probe.Generation != PendingGeneration {
		// The receiver attributes the entries to this node's own log unless they are newer than that log.
		relayed := g.check.relayed
		if !probe.Probe.Last.IsBefore(relayed.previous) && pickNewer(probe.Probe.Last, g.log.getLastPosition()).IsBefore(relayed.getLastPosition()) {
			return relayed
		}
	}
	if !probe.Probe.RequestsEntries || g.state.IsRecovering || !probe.Probe.Last.IsBefore(g.log.getLastPosition()) {
		return logSuffix{}
	}
	for _, previous := range [...]Position{probe.Probe.Last, probe.Probe.Committed, g.log.getPosition(g.log.confirmed)} {
		if previous.Index >= g.host.getCopyStart() && previous.Index < g.log.getLastIndex() && g.log.containsPosition(previous) {
			return logSuffix{previous, slices.Clone(g.log.getEntriesAfter(previous.Index, maxAppendSize)), g.log.getRegistry().FeatureVersion}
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
func (g *restartGuard) copyEntries(answer *Message) {
	suffix, last := logSuffix{answer.ProbeResponse.Previous, answer.Entries, answer.ProbeResponse.FeatureVersion}, g.log.getLastPosition()
	if check := g.check; check != nil && len(answer.Entries) > 0 {
		if check.receivedCopies == nil {
			check.receivedCopies = map[NodeID]receivedCopy{}
		}
		check.receivedCopies[answer.From] = receivedCopy{last, g.state.Term, g.now.Raw}
	}
	source := pickNewer(answer.ProbeResponse.Last, suffix.getLastPosition())
	canAccept := !g.host.IsLeader() && !g.state.IsRecovering && source.Term <= g.state.Term && suffix.featureVersion <= g.config.FeatureVersion
	// A log can end in a later term and still lack a committed entry, as in figure 8 of the Raft paper.
	_, isContradicted := g.log.findContradiction(suffix.previous, suffix.entries)
	if len(suffix.entries) == 0 || !last.IsBefore(source) || !canAccept || isContradicted {
		return
	}
	// A log of an earlier term must not replace entries that this node has acknowledged to a later leader.
	canMerge := suffix.previous == last || g.log.containsPosition(suffix.previous) && source.Term >= g.state.Promise.Term
	if !canMerge || g.IsLogObsolete() {
		if check := g.check; check != nil && check.relayed.getLastPosition().IsBefore(suffix.getLastPosition()) && check.relayed.getLastPosition().IsBefore(check.best) {
			check.relayed = logSuffix{suffix.previous, slices.Clone(suffix.entries), suffix.featureVersion}
		}
		return
	}
	first := slices.IndexFunc(suffix.entries, func(entry Entry) bool { return !g.log.containsPosition(Position{entry.Index, entry.Term}) })
	if first >= 0 && g.hasLogSpace() {
		g.mergeCopy(answer.From, suffix.entries[first:])
	}
}

func (g *restartGuard) mergeCopy(peer NodeID, entries []Entry) {
	g.host.mergeEntries(peer, entries)
	// A suspected rollback has a stricter check, and after an append this process has acknowledged entries itself.
	if check := g.check; check != nil && !g.host.hasReceivedAppend() && !g.state.IsRollbackSuspected {
		check.firstCopiedIndex = min(cmp.Or(check.firstCopiedIndex, entries[0].Index), entries[0].Index)
	}
	// A vote counts only for the log that it was granted to.
	g.host.withdrawCandidacy()
	g.host.resendProbes()
	g.emitEvent(EventEntriesCopied, peer)
}

// checkCopiedEntries starts recovery if this node had acknowledged, up to match, an entry that it then
// had to copy. The copy would otherwise hide the rollback, which may have erased votes too.
func (g *restartGuard) checkCopiedEntries(match Index) {
	check := g.check
	if check == nil || check.firstCopiedIndex == 0 {
		return
	}
	if match >= check.firstCopiedIndex {
		g.host.beginRecovery()
	}
	check.firstCopiedIndex = 0
}
