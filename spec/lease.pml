/*
 * Promises, send-time leases, restarts and releases (L1, L2, L5, L6) in a shard of three nodes.
 * The assertion in checkLeases is P3. README.md lists what the model abstracts.
 */

/* The size of the model. check.sh overrides these. */
#ifndef MAX_TERM
#define MAX_TERM 2
#endif
#ifndef MAX_ROUND
#define MAX_ROUND 2
#endif
/* The shortest real duration of a promise, in ticks. */
#ifndef PROMISE_TICKS
#define PROMISE_TICKS 3
#endif

/* A majority is a node and any one peer. The rules below rely on that. */
#define NODE_COUNT 3
#define NONE NODE_COUNT

/*
 * Real time advances in ticks. In one tick, a clock advances by SLOW_RATE or FAST_RATE units,
 * which is a drift of 50%, or it stands still, at most once within any PROMISE_TICKS ticks.
 * A timer holds the units that remain on the clock of its node.
 */
#define NOMINAL_RATE 2
#define SLOW_RATE 1
#define FAST_RATE 3
#define ELECTION_TIMEOUT (PROMISE_TICKS * FAST_RATE)

/* Timing.ComputeEffectiveLease: (E / (1 + d) - F) * (1 - d), where F is one tick. */
#if defined(NO_DRIFT_MARGIN)
#define EFFECTIVE_LEASE (ELECTION_TIMEOUT - NOMINAL_RATE)
#elif defined(NO_PAUSE_MARGIN)
#define EFFECTIVE_LEASE (ELECTION_TIMEOUT / FAST_RATE * SLOW_RATE)
#else
#define EFFECTIVE_LEASE ((ELECTION_TIMEOUT / FAST_RATE - 1) * SLOW_RATE)
#endif

typedef Node {
	/* The HardState in memory and on disk. recordTerm is the term of its promise record. */
	unsigned term : 2;
	unsigned recordTerm : 2;
	unsigned stableTerm : 2;
	unsigned stableRecordTerm : 2;

	unsigned isLeader : 1;
	unsigned promiseTerm : 2;
	unsigned promiseTimer : 4;
	/* The round whose acknowledgement waits for the disk. */
	unsigned pendingRound : 2;

	/* The newest round that a majority has acknowledged. */
	unsigned confirmedRound : 2;
	/* The ticks until the clock may stand still again. */
	unsigned pauseCooldown : 2;
	/* For each round, the lease that remains of the one that began when it was sent. */
	byte roundTimer[MAX_ROUND]
}

/*
 * The messages of one term that were ever sent. None is removed, and none has to be received, so
 * every loss, delay, duplication and reordering is possible.
 */
typedef TermMessages {
	unsigned voters : 3; /* a set of nodes, until there is a winner */
	unsigned winner : 2 = NONE;
	unsigned sentRound : 2;
	unsigned acknowledgedRound : 2;
	unsigned isReleased : 1
}

Node nodes[NODE_COUNT];
TermMessages termMessages[MAX_TERM];
hidden byte roundIndex, servingCount;

#define self nodes[_pid]
#define messages(t) termMessages[(t) - 1]
#define contains(set, node) (((set) >> (node)) & 1)
#define hasMajority(set) (contains(set, _pid) && (set) != (1 << _pid))
#define hasLeader(t) (nodes[messages(t).winner].isLeader && nodes[messages(t).winner].term == (t))
#define subtract(timer, units) ((timer) > (units) -> (timer) - (units) : 0)

/* A leader holds an unlimited promise to itself. */
#define isPromised (self.isLeader || self.promiseTimer > 0)
#define isPromiseDurable (self.recordTerm == self.term && self.stableRecordTerm == self.term)

#define isTimingLease(n) (nodes[n].roundTimer[0] + nodes[n].roundTimer[MAX_ROUND - 1] > 0)

/* L3, L5: node n would answer a read now. */
#define isServing(n) (nodes[n].confirmedRound > 0 && nodes[n].roundTimer[nodes[n].confirmedRound - 1] > 0 && \
	nodes[n].stableRecordTerm == nodes[n].recordTerm)

#ifdef EXPECT_HANDOVER
bool hasFirstLeaderServed;
#endif

/* Runs after every step that can begin a serving interval. */
inline checkLeases() {
	servingCount = isServing(0) + isServing(1) + isServing(2);
	assert(servingCount <= 1);
#ifdef EXPECT_HANDOVER
	/* A counterexample shows that the correct model lets one leader serve after another. */
	hasFirstLeaderServed = hasFirstLeaderServed || isServing(0);
	assert(!(hasFirstLeaderServed && isServing(1)))
#endif
}

inline dropLease() {
	self.confirmedRound = 0;
	self.pauseCooldown = 0;
	for (roundIndex : 0 .. MAX_ROUND - 1) {
		self.roundTimer[roundIndex] = 0
	}
	skip
}

/* Acknowledgements that nobody can use are discarded, which merges equivalent states. */
inline endLeadership() {
	if
	:: self.isLeader -> messages(self.term).acknowledgedRound = 0
	:: else
	fi;
	self.isLeader = false
}

/* L6: a release cancels only the promise of its own term. */
inline learnRelease(releaseTerm) {
	if
#ifdef RELEASE_IGNORES_TERM
	:: true ->
#else
	:: self.promiseTerm == releaseTerm ->
#endif
		self.promiseTimer = 0;
		self.promiseTerm = 0
	:: else
	fi
}

/* L6: every exit from leadership gives up the lease, and then releases. */
inline stepDown() {
#ifndef LEASE_KEPT_ON_TRANSFER
	dropLease();
#endif
	endLeadership();
	messages(self.term).isReleased = true;
	learnRelease(self.term)
}

inline adoptTerm(newTerm) {
	if
	:: newTerm > self.term ->
		if
		:: self.isLeader -> stepDown()
		:: else
		fi;
		self.term = newTerm;
		self.pendingRound = 0
	:: else
	fi
}

/* L5: no round is acknowledged before the promise record of its term is durable. */
inline sendAcknowledgement() {
	if
#ifdef ACK_BEFORE_SYNC
	:: self.pendingRound > 0 ->
#else
	:: self.pendingRound > 0 && isPromiseDurable ->
#endif
		if
		:: self.pendingRound > messages(self.term).acknowledgedRound && hasLeader(self.term) ->
			messages(self.term).acknowledgedRound = self.pendingRound
		:: else
		fi;
		self.pendingRound = 0
	:: else
	fi
}

inline syncState() {
	self.stableTerm = self.term;
	self.stableRecordTerm = self.recordTerm;
	sendAcknowledgement();
	checkLeases()
}

/* A vote, for the node itself or for another, counts once its term is durable. */
inline castVote(voteTerm) {
	adoptTerm(voteTerm);
	messages(voteTerm).voters = messages(voteTerm).voters | (1 << _pid);
	syncState()
}

inline becomeLeader() {
	messages(self.term).winner = _pid;
	messages(self.term).voters = 0;
	self.isLeader = true;
	self.recordTerm = self.term;
	dropLease()
}

/* L2: the lease of a round runs from before its send. */
inline sendRound() {
	self.roundTimer[messages(self.term).sentRound] = EFFECTIVE_LEASE;
	messages(self.term).sentRound++
}

inline handleAcknowledgement(round) {
	self.confirmedRound = round;
#ifdef LEASE_FROM_ACK
	self.roundTimer[round - 1] = EFFECTIVE_LEASE;
#endif
	checkLeases()
}

/* L1: an append renews the promise, and replaces a promise of an earlier term. */
inline handleAppend(appendTerm, round) {
	adoptTerm(appendTerm);
	self.promiseTerm = appendTerm;
	self.promiseTimer = ELECTION_TIMEOUT;
	self.recordTerm = appendTerm;
	self.pendingRound = (round > self.pendingRound -> round : self.pendingRound);
	sendAcknowledgement()
}

/* L5: a new process assumes the stored promise for its whole duration. */
inline restartNode() {
	dropLease();
	endLeadership();
	self.term = self.stableTerm;
	self.recordTerm = self.stableRecordTerm;
	self.pendingRound = 0;
#ifdef PROMISE_FORGOTTEN
	self.promiseTerm = 0;
#else
	self.promiseTerm = self.recordTerm;
#endif
	self.promiseTimer = (self.promiseTerm > 0 -> ELECTION_TIMEOUT : 0)
}

/* The guarded steps in which a node receives a message of term t. */
#define receiveAppend(t, round) \
	:: d_step { t <= MAX_TERM && round <= messages(t).sentRound && messages(t).winner != _pid && \
		t >= self.term -> handleAppend(t, round) }
#define receiveMessages(t) \
	:: d_step { t > 1 && t <= MAX_TERM && !isPromised && t >= self.term && messages(t).winner == NONE -> castVote(t) } \
	receiveAppend(t, 1) receiveAppend(t, 2) \
	:: d_step { t <= MAX_TERM && messages(t).isReleased && !self.isLeader -> learnRelease(t) }
#define receiveAcknowledgement(round) \
	:: d_step { self.isLeader && self.confirmedRound < round && round <= messages(self.term).acknowledgedRound -> \
		handleAcknowledgement(round) }

#if MAX_TERM > 3 || MAX_ROUND > 2 || PROMISE_TICKS > 4
#error "MAX_TERM must be at most 3, MAX_ROUND at most 2, and PROMISE_TICKS at most 4"
#endif

active [NODE_COUNT] proctype runNode() {
	do
	receiveMessages(1) receiveMessages(2) receiveMessages(3)
	receiveAcknowledgement(1) receiveAcknowledgement(2)
	/* The nodes are symmetric, and term 1 has no earlier lease to overlap, so node 0 wins it unopposed. */
	:: d_step { _pid == 0 && self.term == 0 -> castVote(1); becomeLeader() }
	:: d_step { self.term > 0 && hasMajority(messages(self.term).voters) -> becomeLeader() }
	:: d_step { self.isLeader && messages(self.term).sentRound < MAX_ROUND -> sendRound() }
	/* A transfer, a shutdown, or the loss of the quorum. */
	:: d_step { self.isLeader -> stepDown() }
	:: d_step { self.stableRecordTerm != self.recordTerm -> syncState() }
	:: d_step { restartNode() }
	/* L6: a restart under the same directory lock releases the term that the predecessor won. */
	:: d_step { self.stableRecordTerm > 0 && messages(self.stableRecordTerm).winner == _pid ->
		restartNode();
		messages(self.recordTerm).isReleased = true;
		learnRelease(self.recordTerm)
	}
	od
}

inline advanceTimers(n, units) {
	nodes[n].promiseTimer = subtract(nodes[n].promiseTimer, units);
	nodes[n].promiseTerm = (nodes[n].promiseTimer > 0 -> nodes[n].promiseTerm : 0);
	for (roundIndex : 0 .. MAX_ROUND - 1) {
		nodes[n].roundTimer[roundIndex] = subtract(nodes[n].roundTimer[roundIndex], units)
	}
	nodes[n].pauseCooldown = (!isTimingLease(n) -> 0 : (units == 0 -> PROMISE_TICKS - 1 : subtract(nodes[n].pauseCooldown, 1)))
}

/*
 * A clock that times no lease always runs fast. A slower one only prolongs a promise, and a node
 * whose promise has ended may still take the same steps, so no behavior is lost.
 */
inline advanceClock(n) {
	if
	:: d_step { advanceTimers(n, FAST_RATE) }
	:: d_step { isTimingLease(n) -> advanceTimers(n, SLOW_RATE) }
	:: d_step { isTimingLease(n) && nodes[n].pauseCooldown == 0 -> advanceTimers(n, 0) }
	fi
}

/* Any number of ticks may pass between two steps of a node, which covers process pauses. */
active proctype advanceRealTime() {
	do
	:: atomic { advanceClock(0); advanceClock(1); advanceClock(2) }
	od
}
