package sim

import (
	"bytes"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// version counts the commands of the committed log. It is a point in the order of all writes.
type version int

// checker holds the record against which the nodes are checked. The committed log is the
// linearization: the clients' results must agree with the model in that order, and that order
// must agree with true time. No search is needed.
type checker struct {
	// committed holds the entries of the current epoch, each from the first node that applied it.
	// After the first epoch, it begins with a placeholder for the seed's snapshot.
	committed []committedEntry
	// states[v] is the model at version v.
	states []modelState
	// observedVersion is the newest version that a completed read or write has shown to a client.
	observedVersion version
	// writes is indexed by the encoded command.
	writes  map[string]*write
	leaders map[raft.Term]*process
	// expiringWrites are the debits whose retention ends within the run.
	expiringWrites []*write
	// newestTerm is the highest term that a node has won.
	newestTerm raft.Term
	// nextEpoch is not nil from the seeding of an epoch until its first commit. Meanwhile the old
	// epoch may still commit entries, on acknowledgements from before the fence.
	nextEpoch    *epochStart
	logTime      logTimeChecker
	confirmation confirmationChecker
	transactions transactionChecker
	programs     programChecker
	payments     paymentChecker
	feed         feedChecker
	// unixExpiry is the model at the last version. It stays zero without usesUnixExpiry.
	unixExpiry     unixExpiryModel
	usesUnixExpiry bool
	// moves is nil unless the shard is part of a moveWorld, which then checks the feed.
	moves *shardChecker
	// hasDisabledSlots is true once the scenario has requested an epoch with disabled slots.
	hasDisabledSlots bool
	// corrupted is the node whose state a fault has changed, until it is repaired. Its replies are still checked.
	corrupted *node
	// hasForked is true after a rollback outside the fault model, which permits conflicts and overlapping leases.
	hasForked bool
}

// epochStart describes the snapshot with which an epoch begins.
type epochStart struct {
	index      raft.Index
	state      modelState
	unixExpiry unixExpiryModel
	// seeds have applied their whole logs, which may differ from what the old epoch commits.
	seeds []*node
}

type committedEntry struct {
	raft.Entry
	version    version
	unixExpiry unixExpiryModel
	// stateHash is valid if hashSource is not nil.
	stateHash  uint64
	hashSource *node
}

func newChecker() checker {
	return checker{states: make([]modelState, 1), writes: map[string]*write{}, leaders: map[raft.Term]*process{}, payments: newPaymentChecker(nil, 0)}
}

func (c *checker) getLastVersion() version { return version(len(c.states) - 1) }

func (c *checker) getCommitIndex() raft.Index {
	if len(c.committed) == 0 {
		return 0
	}
	return c.committed[len(c.committed)-1].Index
}

// findCommitted returns nil if index is not committed, or belongs to an earlier epoch.
func (c *checker) findCommitted(index raft.Index) *committedEntry {
	if len(c.committed) == 0 || index < c.committed[0].Index || index > c.getCommitIndex() {
		return nil
	}
	return &c.committed[index-c.committed[0].Index]
}

// checkEvent verifies that each term has one leader, and that no older lease stands when it wins.
func (c *cluster) checkEvent(n *node, event raft.Event) {
	c.countPath(getEventPath(event.Kind))
	if c.options.Trace != nil {
		c.writeTrace("%v %s", n, event.DescribeEvent())
	}
	c.checkDirectoryEvent(n, event)
	if (event.Kind == raft.EventCommitConflict || event.Kind == raft.EventCommitMissing) && !n.isForeign && !c.hasForked {
		c.reportViolation(CheckDurability, "node %d and %v disagree about a committed entry", event.Peer, n)
	}
	if c.onEvent != nil && c.nodes[n.id-1] == n {
		c.onEvent(n, event)
	}
	if event.Kind != raft.EventElectionWon {
		return
	}
	if previous := c.leaders[event.Term]; previous != nil {
		c.reportViolation(CheckSingleLeader, "%v and %v have both won term %d", previous.node, n, event.Term)
	}
	for _, other := range c.listMachines() {
		if other != n && !c.hasForked && other.isServingInBounds() && other.process.wonTerm < event.Term {
			c.reportViolation(CheckLeaseOverlap, "%v has won term %d while %v holds its lease of term %d", n, event.Term, other, other.process.wonTerm)
		}
	}
	if members, _ := n.process.replica.GetMembership(); !members.IsVoter(n.id) {
		c.countPath(pathLearnerElected)
	}
	c.leaders[event.Term], n.process.wonTerm, c.newestTerm = n.process, event.Term, max(c.newestTerm, event.Term)
}

// isServing reports whether n would answer a read from its lease now, even if it is paused.
func (n *node) isServing() bool { return n.process != nil && n.process.replica.CheckLease() }

// checkLease runs after every iteration of n. Only an iteration can begin a lease, so this finds
// every overlap in true time (P3), and every lease that begins on a stale state.
func (c *cluster) checkLease(n *node) {
	c.checkSharedReads(n.process)
	wasServing := n.process.wasServing
	if n.process.wasServing = n.isServingInBounds(); !n.process.wasServing {
		return
	}
	for _, other := range c.listMachines() {
		if other != n && !c.hasForked && other.isServingInBounds() {
			c.reportViolation(CheckLeaseOverlap, "%v and %v both hold a lease", n, other)
		}
	}
	if n.process.recordUnaffectedKeys(); c.moves != nil {
		c.recordCoveredSlots(n)
	}
	if !wasServing && !n.process.hasPendingModelKey() {
		state := n.process.replica.GetState()
		if values := readModelKeys(state); n != c.corrupted || state.CheckIntegrity() == nil {
			c.checkRead(n, c.observedVersion, values)
		}
	}
}

// checkApplied verifies that n applies the committed entry, and reaches the committed state.
func (c *cluster) checkApplied(n *node, entry *raft.Entry) {
	if n.isForeign {
		return
	}
	if next := c.nextEpoch; next != nil && entry.Index > next.index {
		// The epoch serves from now on, so no state of an earlier one may be read any more.
		c.states, c.unixExpiry = append(c.states, next.state), next.unixExpiry
		c.committed = []committedEntry{{Entry: raft.Entry{Index: next.index}, version: c.getLastVersion(), unixExpiry: c.unixExpiry}}
		c.payments = newPaymentChecker(c.payments.ledgers, c.getLastVersion())
		c.observedVersion, c.nextEpoch = c.getLastVersion(), nil
	} else if next != nil && slices.Contains(next.seeds, n) {
		return
	}
	if entry.Index > c.getCommitIndex() {
		c.recordCommit(n, entry)
	}
	expected := c.findCommitted(entry.Index)
	if expected == nil {
		return
	}
	if entry.Term != expected.Term || entry.Time != expected.Time || entry.Type != expected.Type || !bytes.Equal(entry.Data, expected.Data) {
		c.reportViolation(CheckDurability, "%v applies an entry of term %d at index %d, where another of term %d was committed", n, entry.Term, entry.Index, expected.Term)
	}
	c.checkState(n)
	c.checkSharedReads(nil)
	c.checkUnaffectedKeys(n, entry.Index)
}

func (c *cluster) checkState(n *node) {
	if n == c.corrupted {
		return
	}
	status := n.process.replica.GetStatus()
	c.checkFeatureVersion(n, status.FeatureVersion)
	c.checkSealedIDs(n, &status)
	if len(status.Divergences) > 0 && c.corrupted == nil {
		c.reportViolation(CheckEqualState, "%v reports the divergences %+v", n, status.Divergences)
	}
	// A node that has loaded reports its entries only after it has applied all of them.
	expected := c.findCommitted(status.AppliedIndex)
	if expected == nil {
		return
	}
	if expected.hashSource == nil {
		expected.stateHash, expected.hashSource = status.StateHash, n
		c.checkRetention(n, expected)
		c.checkBalances(n, expected)
		c.checkUnixExpiry(n, expected)
		if actual := readModelKeys(n.process.replica.GetState()); actual != c.states[expected.version] {
			c.reportViolation(CheckEqualState, "%v holds %q at index %d, expected %q", n, actual, expected.Index, c.states[expected.version])
		}
	}
	if status.StateHash != expected.stateHash {
		c.reportViolation(CheckEqualState, "%v and %v have different state hashes at index %d", n, expected.hashSource, expected.Index)
	}
	if c.moves != nil && expected.Index == c.getCommitIndex() && status.StateHash != c.moves.state.GetHash() {
		c.reportViolation(CheckEqualState, "%v and the checker of the moving slots have different state hashes at index %d", n, expected.Index)
	}
	if c.settings.FeedCapacity > 0 && c.moves == nil {
		c.checkFeed(n, expected)
	}
}

// recordCommit extends the committed log and the model.
func (c *cluster) recordCommit(n *node, entry *raft.Entry) {
	var previous raft.Entry
	if len(c.committed) > 0 {
		previous = c.committed[len(c.committed)-1].Entry
	}
	if entry.Index != previous.Index+1 || entry.Term < previous.Term || entry.Time < previous.Time {
		c.reportViolation(CheckDurability, "%v applies index %d, term %d, log time %d after index %d, term %d, log time %d",
			n, entry.Index, entry.Term, entry.Time, previous.Index, previous.Term, previous.Time)
	}
	c.payments.isUpgraded = n.process.replica.GetState().IsTrackingChanges()
	if entry.Type == raft.EntryCommands {
		for reader := wire.NewReader(entry.Data); reader.Len() > 0; {
			if element := reader.ReadBytes(); !kv.IsAnnotation(element) && !c.isMoveCommand(element) {
				c.recordExecution(entry, element)
			}
		}
	}
	if c.moves != nil {
		c.recordMoveCommit(n, entry)
	}
	c.checkLogTime(entry)
	c.checkConfirmation(n, entry)
	// A fault may flip a bit in the data of the node.
	recorded := committedEntry{Entry: *entry, version: c.getLastVersion(), unixExpiry: c.unixExpiry}
	recorded.Data = bytes.Clone(entry.Data)
	c.committed = append(c.committed, recorded)
}

// recordExecution applies a command to the model, unless it repeats a request ID (P7).
func (c *cluster) recordExecution(entry *raft.Entry, encoded []byte) {
	request := c.writes[string(encoded)]
	state := c.states[c.getLastVersion()]
	if request == nil {
		c.recordExpiry(encoded, entry.Time)
		c.states = append(c.states, state)
		return
	}
	request.lastVersion = c.getLastVersion() + 1
	if request.executionCount++; request.transaction != nil {
		request.firstVersion, request.expected = request.lastVersion, c.executeTransaction(request.transaction, entry, &state)
	} else if request.program != nil {
		request.firstVersion, request.expected = request.lastVersion, c.executeProgram(request.program, entry, &state)
	} else if request.payment != nil {
		c.recordPayment(request, entry.Time)
	} else if string(request.command.Keys[0]) == unixExpiryKey {
		request.firstVersion, request.expected = request.lastVersion, c.executeUnixExpiryWrite(&request.command)
	} else if request.executionCount == 1 {
		request.firstVersion, request.expected = request.lastVersion, state.executeCommand(&request.command)
	} else {
		c.countPath(pathRequestIDRepeated)
	}
	c.states = append(c.states, state)
	c.checkExecutionCount(request)
}

// checkExecutionCount verifies that an attempt executes at most once, and a refused one never.
func (c *cluster) checkExecutionCount(request *write) {
	if request.executionCount > request.attemptCount-request.refusalCount {
		c.reportViolation(CheckLinearizability, "%v is in the log %d times, but %d of its %d attempts were refused as not executed",
			request, request.executionCount, request.refusalCount, request.attemptCount)
	}
}

// checkWrite verifies an acknowledged write.
func (c *cluster) checkWrite(attempt *writeAttempt, actual outcome) {
	request := attempt.write
	if request.lastVersion <= attempt.startVersion {
		c.reportViolation(CheckLinearizability, "%v was acknowledged but has not been committed since it was sent", request)
	}
	if request.payment != nil {
		request.firstVersion = c.checkPayment(attempt, actual.reply)
	} else if actual != request.expected {
		check := CheckLinearizability
		if request.executionCount > 1 {
			check = CheckExactlyOnce
		}
		c.reportViolation(check, "%v returned %+v, expected %+v", request, actual, request.expected)
	}
	c.observedVersion = max(c.observedVersion, request.firstVersion)
}

// checkRead verifies that actual is the state of a committed version no older than startVersion,
// which clients had observed when the read began (P2).
func (c *cluster) checkRead(n *node, startVersion version, actual modelState) version {
	offset := slices.Index(c.states[startVersion:], actual)
	if offset < 0 {
		c.reportViolation(CheckLinearizability, "%v serves %q, expected %q or a later state", n, actual, c.states[startVersion])
	}
	return startVersion + version(offset)
}
