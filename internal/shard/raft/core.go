// Package raft is the deterministic consensus core of one replica: elections, promises, the
// leader lease, replication, recovery and membership. docs/internals/leases.md and
// docs/internals/elections.md state the invariants L1-L9 to which the comments refer.
//
// The core has no I/O, goroutine, clock or global randomness. Its caller passes in messages,
// proposals and clock readings, then calls AdvanceTimers, and carries out what TakeMessages,
// TakeWrite and GetCommitted return. The core holds back each message until the state that the
// message vouches for is durable, so the caller may send and write in any order.
package raft

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// Config holds the settings of a Core.
type Config struct {
	ID NodeID
	// Members is the membership until the log or a snapshot supplies one.
	Members Membership
	// Settings must match those of every peer.
	Settings FixedSettings
	// PreferredLeader has the best rank in elections.
	PreferredLeader NodeID
	Timing          Timing
	// FeatureVersion is the highest that this node supports.
	FeatureVersion FeatureVersion
	// RequestTimeout is the time for which a read without a lease waits for its round.
	RequestTimeout time.Duration
	// Lock identifies the directory lock that this process holds.
	Lock LockID
	// EarlierLocks lists locks on the same directory whose processes have provably ended.
	EarlierLocks []LockID
	// Seed must differ between starts of a node, because it yields the recovery nonce.
	Seed uint64
	// DeferInterval is the time for which the leader batches entries for followers that the
	// commit quorum does not need. With 0, every follower receives each entry at once.
	DeferInterval time.Duration
	// Grant is nil without a machine service.
	Grant Grant
	// OnEvent, if not nil, observes events. It must not call the Core.
	OnEvent func(Event)
}

// Core is the consensus state of one node. It is not safe for concurrent use.
//
// It dispatches messages and timers to its parts, and makes every change of the term or the role. Each part has
// state of its own, shares the localNode, and calls back only through its host interface.
type Core struct {
	localNode

	election   election
	query      querier
	restart    restartGuard
	outage     outageDetector
	deliveries deliveryLimiter
	// leader is nil unless this node leads state.Term.
	leader *leaderState

	follower    followerState
	delegation  delegation
	contact     contact
	conflict    conflict
	ping        pingState
	observation Observation
	// leaderFeatureVersion is that of the last append.
	leaderFeatureVersion FeatureVersion
	// keptLease is set only by the planted defect LeaseKeptOnRelease.
	keptLease lease

	outbox outbox
	// disclosedCommit is the commit index when the last message was queued.
	disclosedCommit Index
}

// New returns the core of a node that has just locked its directory and found state there.
// Until RestoreState, it only releases the promises of a crashed predecessor (L6).
func New(config Config, state HardState, now clock.Reading) *Core {
	c := &Core{localNode: localNode{
		config:      config,
		random:      rand.New(rand.NewPCG(config.Seed, uint64(config.ID))),
		now:         now,
		state:       state,
		stableState: state,
		log:         newLog(SnapshotMetadata{}, config.Members),
	}}
	node := &c.localNode
	c.deliveries = deliveryLimiter{localNode: node, host: c, inFlight: map[NodeID]entryDelivery{}}
	c.restart = restartGuard{localNode: node, host: c, deliveries: &c.deliveries, check: &restartCheck{processStart: now.Raw, logs: map[NodeID]Position{}}}
	c.election = election{localNode: node, host: c, restart: &c.restart}
	c.query = querier{localNode: node, host: c, deliveries: &c.deliveries, outbox: &c.outbox}
	c.outage = outageDetector{localNode: node, host: c, query: &c.query}
	c.delegation = delegation{core: c, grant: config.Grant, entryTime: beginning}
	c.renewNonce()
	c.promise.until = now.Raw
	c.contact.leaderlessSince = now.Raw
	c.assumePromise(state.Promise, now.Raw)
	if record := state.Promise; record.Leader == config.ID && slices.Contains(config.EarlierLocks, record.Lock) && !state.IsRecovering {
		c.beginRelease(Release{Leader: config.ID, Term: record.Term}, EventReleaseAfterCrash)
	}
	return c
}

// RestoreState supplies what storage holds. The caller has applied the entries up to commit.
func (c *Core) RestoreState(now clock.Reading, state HardState, snapshot SnapshotMetadata, entries []Entry, commit Index) {
	c.now = now
	c.state, c.stableState = state, state
	c.log = newLog(snapshot, c.config.Members)
	c.log.appendEntries(entries...)
	c.log.markAllStable()
	c.log.advanceCommit(commit)
	c.log.confirmed, c.log.applied, c.log.storedCommit = c.log.commit, c.log.commit, c.log.commit
	c.isLoaded = true
	c.restart.startCheck()
	c.contact.leaderlessSince, c.contact.probingSince = now.Raw, now.Raw
	c.election.awaitFormerVoters()
	if state.IsRecovering {
		// Recovery is stricter than the restart check.
		c.restart.endCheck()
		c.emitEvent(EventRecoveryStarted, None)
	}
	if c.isRemoved {
		c.storeRemoval()
	}
}

// HandleMessage handles a message. The caller must read now after the message arrived.
func (c *Core) HandleMessage(now clock.Reading, message *Message) {
	c.now = now
	c.delegation.prepareMessage(message)
	c.restart.recordContact(message.From)
	if message.To != c.config.ID || message.From == c.config.ID || message.From == None || !c.IsPermitted(message) || !c.admitCommits(message) {
		return
	}
	if message.Type == MessagePing || message.Type == MessagePingResponse {
		c.handlePing(message)
		return
	}
	if !c.admitGeneration(message) {
		// A superseded node learns its state only from a leader whose term has reached its own.
		c.observeTerm(message)
		c.restart.handleSupersededAnswer(message)
		return
	}
	if message.Type == MessageReleaseResponse {
		c.handleReleaseResponse(message)
		return
	}
	if message.Type == MessageLeaderSilent || message.Type == MessageLeaderHeard {
		c.setSignal(message.From, signalReported, true)
	} else {
		c.setSignal(message.From, signalHeard, true)
	}
	if c.outage.exchangeLeaderReports(message); !c.isLoaded || c.hasConflict() {
		return
	}
	if message.Type == MessageLeaderSilent || message.Type == MessageLeaderHeard {
		c.outage.handleLeaderState(message)
		return
	}
	if message.Type.isResponse() {
		c.setSignal(message.From, signalResponded, true)
	}
	c.learnRelease(message.Release)
	c.observeTerm(message)
	switch message.Type {
	case MessageAppend:
		c.handleAppend(message)
	case MessageAppendResponse:
		if c.leader != nil {
			c.leader.handleAppendResponse(message)
		}
	case MessagePreVote:
		c.election.handlePreVote(message)
	case MessagePreVoteResponse:
		c.election.handlePreVoteResponse(message)
	case MessageVote:
		c.election.handleVote(message)
	case MessageVoteResponse:
		c.election.handleVoteResponse(message)
	case MessageRelease:
		c.sendMessage(Message{Type: MessageReleaseResponse, To: message.From, ReleaseResponse: &ReleaseResponse{ReleasedTerm: message.Release.Term}})
	case MessageProbe:
		c.handleProbe(message)
	case MessageProbeResponse:
		c.handleProbeResponse(message)
	case MessageQuery:
		c.query.handleQuery(message)
	case MessageQueryResponse:
		c.query.handleQueryResponse(message)
	case MessageSnapshotResponse:
		c.handleSnapshotResponse(message)
	}
}

// AdvanceTimers runs the timers and produces the messages that are due. It returns the instant, on
// the raw clock, by which it must be called again. The caller must read now before the call,
// because the lease runs from that reading (L2).
func (c *Core) AdvanceTimers(now clock.Reading) clock.Instant {
	c.now = now
	deadline := clock.Never
	if c.isLoaded {
		c.restart.resolveSuspectedRollback()
		c.delegation.advanceGrant()
		if c.leader == nil {
			c.advanceFollower()
			deadline = min(c.election.advanceWithheldVote(), c.election.advanceElection(), c.election.getDiskTestTime())
		}
		if c.leader != nil {
			deadline = c.advanceLeader()
		}
		deadline = min(deadline, c.advanceContact(), c.query.advanceQuery(), c.outage.advanceOutage(), c.advanceLatency())
		deadline = min(deadline, c.getCommitWriteTime())
		c.checkInvariants()
	}
	return min(deadline, c.advanceRelease())
}

// ConsumeGrant lets GetCommitted return what the machine service has confirmed, without waiting for AdvanceTimers.
func (c *Core) ConsumeGrant(now clock.Reading) {
	c.now = now
	c.delegation.consumeProgress()
}

// ReportConnected resends at once whatever peer may have missed while it had no connection.
func (c *Core) ReportConnected(peer NodeID) {
	c.release.resendTime, c.contact.probeTime = 0, 0
	c.outage.recordConnection(peer)
	c.election.resendRequests()
	if c.leader != nil {
		if progress := c.leader.findProgress(peer); progress != nil {
			progress.needsHeartbeat = true
		}
	}
}

// TakeMessages returns the messages to send. They are valid until the next call to the Core.
func (c *Core) TakeMessages() []Message { return c.outbox.takeMessages() }

// TakeWrite returns the next batch for stable storage, if there is one and none is in flight.
// The batch is valid until the next call to the Core.
func (c *Core) TakeWrite(now clock.Reading) (Write, bool) {
	if !c.isLoaded || c.isWriting || c.state == c.stableState && !c.log.hasUnsubmitted() && c.now.Raw < min(c.election.getDiskTestTime(), c.getLatencyTestTime(), c.getCommitWriteTime()) {
		return Write{}, false
	}
	c.state.FeatureVersion = max(c.state.FeatureVersion, c.log.getRegistry().FeatureVersion)
	c.isWriting, c.writingState, c.writeStart = true, c.state, now.Raw
	c.diskLatency.startOperation(now.Raw)
	write := c.log.takeWrite(c.getCommitAck())
	write.State = c.state
	return write, true
}

// CompleteWrite reports that the batch of the last TakeWrite is durable.
func (c *Core) CompleteWrite() {
	if !c.isWriting {
		c.failInvariant("CompleteWrite was called without a write in flight")
	}
	c.isWriting, c.stableState = false, c.writingState
	c.log.stable = c.log.writing
	c.election.completeDiskTest()
}

// IsStateDurable reports whether the current HardState is on stable storage.
func (c *Core) IsStateDurable() bool { return c.state == c.stableState }

// GetCommitted returns the next committed and confirmed entry that is not applied, or nil.
func (c *Core) GetCommitted() *Entry {
	if c.log.applied == c.log.confirmed {
		return nil
	}
	return c.log.getEntry(c.log.applied + 1)
}

// MarkApplied reports that the caller has applied the entry that GetCommitted returned.
func (c *Core) MarkApplied() { c.log.applied++ }

// sendMessage queues a message. Every message relays the newest release that this node knows (L6).
func (c *Core) sendMessage(message Message) {
	message.From, message.Term = c.config.ID, c.state.Term
	if message.Release.Term == 0 && message.Type != MessageAppend && message.Type != MessageAppendResponse {
		message.Release = c.release.newest
	}
	message.History, message.Generation = c.GetHistory(), c.GetGeneration(c.config.ID)
	c.disclosedCommit = c.log.commit
	if c.IsPermitted(&message) && (!c.hasConflict() || message.Type == MessageRelease || message.Type == MessageProbe) {
		c.attachCommitSummary(&message)
		c.outbox.messages = append(c.outbox.messages, message)
	}
}

// adoptTerm moves to a higher term. A promise outlives the change (L1).
func (c *Core) adoptTerm(term Term) {
	if term <= c.state.Term || c.leader != nil {
		c.failInvariant("term %d is not higher, or a leader has not stepped down for it", term)
	}
	c.delegation.prepareTerm()
	c.recordCommitTerm(c.getCommitTerm())
	c.state.Term, c.state.Vote = term, None
	c.follower = followerState{}
	c.election.resetForTerm()
}

func (c *Core) observeTerm(message *Message) {
	if _, isMember := c.log.getMembership().FindMember(message.From); isMember && message.Type.isResponse() && message.Term > c.state.Term {
		c.handleHigherTerm(message.Term)
	}
}

// handleHigherTerm reacts to a response from a later term. A leader releases and campaigns at
// once, so that a node with a high term costs one short election (L6). One that lags campaigns last
// instead, because its lag has probably let an adaptive promise expire.
func (c *Core) handleHigherTerm(term Term) {
	switch {
	case c.leader == nil:
	case c.config.Timing.IsAdaptive() && c.leader.request.isLagging():
		c.stepDown(None, EventReleaseOnHigherTerm)
		c.election.postponeCampaign()
	default:
		c.stepDown(c.config.ID, EventReleaseOnHigherTerm)
	}
	c.adoptTerm(term)
}

func (c *Core) renewNonce() { c.nonce = c.random.Uint64() | 1 }
