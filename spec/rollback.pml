/*
 * The boot record, the restart check, recovery and conflicts (P6) in a shard of three nodes. Node 0 restarts
 * any number of times, once from an earlier image of its volume. README.md lists what the model abstracts.
 */

/* The size of the model. check.sh overrides these. */
#ifndef MAX_TERM
#define MAX_TERM 2
#endif
#ifndef MAX_INDEX
#define MAX_INDEX 3
#endif

#ifndef HAS_ROLLBACK
#define HAS_ROLLBACK true
#endif

/* Whether each node has a commit index. Only the rules for conflicts need it. */
#ifndef HAS_COMMIT_INDEXES
#define HAS_COMMIT_INDEXES false
#endif

#include "common.pml"

/* A majority is a node and any one peer. The rules below rely on that. */
#define NODE_COUNT 3
#define NONE NODE_COUNT
#define RESTARTED 0
#define PEERS 6

#define FOLLOWER 0
#define CANDIDATE 1
#define LEADER 2

/* At the start, every node has voted in term 1. */
typedef Node {
	byte log;
	unsigned term : 2 = 1;
	unsigned hasVoted : 1 = true;
	unsigned commit : 3;
	unsigned role : 2
}

/* What the leader of a term has sent. Any earlier append may arrive at any time, or never. */
typedef Term {
	byte log;
	unsigned leader : 2 = NONE;
	unsigned commit : 3;
	/* What the restarted node has acknowledged. */
	unsigned restartedMatch : 3;
	unsigned recoveryIndex : 3
}

/*
 * The timeouts may expire at any step. The check only forbids steps, so they always expire as soon as that is harmless:
 * the wait for answers once a holder has answered, and the wait for the best log once the rollback is reported.
 */
typedef RestartCheck {
	unsigned isActive : 1;
	unsigned answered : 3;
	unsigned firstCopiedIndex : 3;
	unsigned awaitsFirstAppend : 1;
	byte bestPosition
}

/* The fault model. No rule of the protocol reads it. */
typedef Rollback {
	unsigned hasOccurred : 1;
	unsigned includesReboot : 1;
	/* The only exemption from keepsCommittedEntries: after a reboot, the timeouts have expired without a report. */
	unsigned isUndetectable : 1;
	/* True from the rollback until the node has received a message that P6 requires. */
	unsigned isUnreported : 1;
	/* The peers that had the erased term and log at their first answer to this process. */
	unsigned holders : 3;
	unsigned erasedTerm : 2;
	unsigned erasedCommit : 3;
	unsigned loadedIndex : 3;
	byte erasedPosition
}

Node nodes[NODE_COUNT];
Term termStates[MAX_TERM];
byte committedLog;

/* A newer log that diverges has at least this term, so lower promise terms are equivalent to it. */
#define MIN_DIVERGENT_TERM 2

/* The state that only the restarted node needs. The first three are durable. */
byte knownCommit, promiseTerm = MIN_DIVERGENT_TERM;
bool isRecovering;
RestartCheck check;
Rollback rollback;

hidden byte entries, sharedCount, reportedCommit, termNumber;
hidden byte hasOneLeaderPerTerm, keepsCommittedEntries, recoversOnlyAfterLoss, holdsAcknowledgedCommits, isUnreachable;
hidden byte keepsKnownCommits, acknowledgesOnlyOwnEntries;

#define self nodes[_pid]
#define restarted nodes[RESTARTED]
#define terms(t) termStates[(t) - 1]
#define hasLeader(t) (nodes[terms(t).leader].role == LEADER && nodes[terms(t).leader].term == (t))

/* Core.getRestartVoteTime */
#ifdef VOTE_BEFORE_ANSWERS
#define hasAnswersForVote true
#else
#define hasAnswersForVote hasAnswers
#endif
#define hasAnswerTimeoutExpired (rollback.holders != 0)
#define hasAnswers (!check.isActive || check.answered == PEERS || hasAnswerTimeoutExpired)
#ifdef BEST_LOG_IGNORED
#define reachesBestLog(position) true
#else
#define reachesBestLog(position) ((position) >= check.bestPosition)
#endif
#ifdef RECOVERING_NODE_VOTES
#define isVoter true
#else
#define isVoter (!isRecovering)
#endif

/* Core.getTermGap. The gap is assumed to exceed the erased terms. */
#ifdef TERM_GAP_OMITTED
#define followsTermGap(t) true
#else
#define followsTermGap(t) (_pid != RESTARTED || !rollback.isUndetectable || (t) > rollback.erasedTerm)
#endif

/* raftLog.findContradiction */
#define contradictsCommit(other) (countSharedEntries(self.log, other) < min(self.commit, getLastIndex(other)))

/* Core.getVoteTime */
#define canVote(position) ((position) >= getPosition(self.log) && \
	(_pid != RESTARTED || isVoter && (position) >= knownCommit && hasAnswersForVote && reachesBestLog(position)))

/* Core.canAcknowledge */
#ifdef ACK_BEFORE_ANSWERS
#define canAcknowledge true
#else
#define canAcknowledge hasAnswers
#endif

inline adoptTerm(newTerm) {
	if
	:: newTerm > self.term ->
		self.role = FOLLOWER;
		self.term = newTerm;
		self.hasVoted = false
	:: else
	fi
}

inline proposeEntry() {
	self.log = appendEntry(self.log, self.term);
	terms(self.term).log = self.log
}

/* A vote arrives at once. The winner may delay its first entry, and is then like a candidate to all others. */
inline handleVote(candidate) {
	adoptTerm(nodes[candidate].term);
	if
	:: !self.hasVoted && followsTermGap(self.term) && canVote(getPosition(nodes[candidate].log)) ->
		self.hasVoted = true;
		checkProperty(hasOneLeaderPerTerm, terms(self.term).leader == NONE);
		terms(self.term).leader = candidate;
		nodes[candidate].role = LEADER
	:: else
	fi
}

/* An acknowledgement commits at once, which is the strictest case. Any node may learn of that later, or never. */
inline commitEntries(t, lastIndex) {
	checkProperty(acknowledgesOnlyOwnEntries, isPrefix(entries, self.log));
	if
	:: hasLeader(t) && lastIndex > terms(t).commit && getTerm(entries, lastIndex) == t ->
		terms(t).commit = lastIndex;
		checkProperty(keepsCommittedEntries, rollback.isUndetectable || isPrefix(entries, committedLog) || isPrefix(committedLog, entries));
		committedLog = mergeEntries(committedLog, entries)
	:: else
	fi
}

inline reportRollback() {
	rollback.isUnreported = false;
	rollback.includesReboot = false;
	rollback.holders = 0;
	rollback.erasedTerm = rollback.isUndetectable * rollback.erasedTerm;
	rollback.erasedPosition = 0;
	rollback.loadedIndex = 0
}

inline resetCheck(isNowActive) {
	check.isActive = isNowActive;
	check.answered = 0;
	check.firstCopiedIndex = 0;
	check.awaitsFirstAppend = isNowActive;
	check.bestPosition = 0
}

inline expireTimeouts() {
	rollback.isUndetectable = rollback.includesReboot;
	reportRollback()
}

/* Ends a check that has timed out, and discards values that no later step reads, which merges equivalent states. */
inline finishStep() {
	if
	:: rollback.hasOccurred && !rollback.isUnreported -> resetCheck(false)
	:: else
	fi;
	promiseTerm = max(promiseTerm, MIN_DIVERGENT_TERM);
	knownCommit = (knownCommit > getPosition(self.log) -> knownCommit : 0);
	rollback.erasedCommit = (countSharedEntries(self.log, committedLog) < rollback.erasedCommit -> rollback.erasedCommit : 0);
	for (termNumber : 1 .. rollback.hasOccurred * self.term - 1) {
		terms(termNumber).restartedMatch = 0;
		terms(termNumber).recoveryIndex = 0
	}
	source = 0;
	lastIndex = 0;
	argument = 0
}

/* Core.beginRecovery. Its new nonce invalidates the recovery entries of earlier requests. */
inline beginRecovery() {
	checkProperty(recoversOnlyAfterLoss, rollback.hasOccurred);
	isRecovering = true;
	resetCheck(false);
	for (termNumber : 1 .. MAX_TERM) {
		terms(termNumber).recoveryIndex = 0
	}
	skip
}

/* Core.handleAppend and Core.checkCopiedEntries */
#if defined(MATCH_IGNORED)
#define hasLostEntries(t, match) false
#elif defined(COPY_HIDES_ROLLBACK)
#define hasLostEntries(t, match) (!isPrefix(getPrefix(terms(t).log, match), self.log))
#else
#define hasLostEntries(t, match) (!isPrefix(getPrefix(terms(t).log, match), self.log) || \
	check.firstCopiedIndex > 0 && (match) >= check.firstCopiedIndex)
#endif

inline handleMatch(t, match) {
	if
	:: rollback.isUnreported && check.awaitsFirstAppend && match > rollback.loadedIndex -> reportRollback()
	:: else
	fi;
	if
	:: !isRecovering && hasLostEntries(t, match) -> beginRecovery()
	:: else
	fi;
	promiseTerm = t;
	check.firstCopiedIndex = 0;
	check.awaitsFirstAppend = false;
	rollback.loadedIndex = 0
}

/* Core.acceptLeaderLog. The code then stays out until a restart, which only forbids steps. */
#if defined(APPEND_IGNORES_CONFLICT) || defined(CONFLICT_ACKNOWLEDGED)
#define acceptsLeaderLog(t, lastIndex) true
#else
#define acceptsLeaderLog(t, lastIndex) (countSharedEntries(self.log, terms(t).log) >= min(self.commit, lastIndex))
#endif

inline replaceLog(newLog) {
	checkProperty(keepsKnownCommits, countSharedEntries(self.log, newLog) >= self.commit);
	self.log = newLog
}

inline acceptEntries(t, lastIndex) {
	adoptTerm(t);
	self.role = FOLLOWER;
	entries = getPrefix(terms(t).log, lastIndex);
	if
#ifdef CONFLICT_ACKNOWLEDGED
	:: contradictsCommit(entries)
#endif
	:: isPrefix(entries, self.log)
	:: else -> replaceLog(entries)
	fi
}

/* Core.endRestartCheckIfCurrent */
#ifdef CHECK_ENDS_ON_APPEND
#define isCurrent true
#else
#define isCurrent (check.answered == PEERS && getPosition(self.log) >= check.bestPosition)
#endif

/* Core.advanceFollower */
#ifdef RECOVERY_BEFORE_COMMIT
#define isRecoveryAnnounced(t) (terms(t).recoveryIndex > 0)
#else
#define isRecoveryAnnounced(t) (terms(t).recoveryIndex > 0 && terms(t).commit >= terms(t).recoveryIndex)
#endif
#ifdef RECOVERING_NODE_COUNTS
#define isCounted true
#else
#define isCounted (!isRecovering)
#endif

/* An append that ends at lastIndex. An early one shows the restarted node no match and no recovery index. */
inline handleAppendAfterRestart(t, lastIndex, isRecent) {
	handleMatch(t, isRecent * terms(t).restartedMatch);
	acceptEntries(t, lastIndex);
	if
	:: isRecovering && isRecent && isRecoveryAnnounced(t) && lastIndex >= terms(t).recoveryIndex ->
		isRecovering = false;
		self.hasVoted = true;
#ifdef EXPECT_RECOVERY
		checkProperty(isUnreachable, false)
#endif
	:: else
	fi;
	if
	:: isCounted && canAcknowledge && hasLeader(t) ->
		terms(t).restartedMatch = max(terms(t).restartedMatch, lastIndex);
		commitEntries(t, lastIndex)
	:: else
	fi
}

/* Core.handleRecoveryRequest */
inline handleRecoveryRequest() {
	proposeEntry();
	terms(self.term).restartedMatch = 0;
	terms(self.term).recoveryIndex = getLastIndex(self.log)
}

/* Core.recordRestartAnswer */
inline recordRestartAnswer(peer) {
#ifndef KNOWN_COMMIT_IGNORED
	knownCommit = (reportedCommit > getPosition(self.log) -> max(knownCommit, reportedCommit) : knownCommit);
#endif
	if
	:: !contains(check.answered, peer) ->
		check.answered = check.answered | (1 << peer);
		check.bestPosition = max(check.bestPosition, getPosition(nodes[peer].log));
#ifndef VOTE_FORGOTTEN
		self.hasVoted = self.hasVoted || nodes[peer].term == self.term
#endif
	:: else
	fi
}

/* Core.copyEntries */
#if defined(ENTRIES_NOT_COPIED)
#define canMerge(source) false
#elif defined(COPY_IGNORES_PROMISE_TERM)
#define canMerge(source) true
#else
#define canMerge(source) (isPrefix(self.log, source) || getTerm(source, getLastIndex(source)) >= promiseTerm)
#endif

#ifdef COPY_IGNORES_CONFLICT
#define acceptsCopy true
#else
#define acceptsCopy (!contradictsCommit(entries))
#endif

inline copyEntries(source) {
	if
	:: getPosition(self.log) < getPosition(source) && self.role != LEADER && canMerge(source) && acceptsCopy && !isPrefix(entries, self.log) ->
		sharedCount = countSharedEntries(self.log, entries);
		if
		:: check.awaitsFirstAppend && (check.firstCopiedIndex == 0 || sharedCount < check.firstCopiedIndex) ->
			check.firstCopiedIndex = sharedCount + 1
		:: else
		fi;
		replaceLog(entries);
		self.role = FOLLOWER
	:: else
	fi
}

/* The condition of P6: a holder reports the erased entries as committed, or sends them. */
inline recordHolder(peer) {
	if
	:: rollback.isUnreported && !contains(check.answered, peer) && nodes[peer].term >= rollback.erasedTerm &&
		getPosition(nodes[peer].log) >= rollback.erasedPosition -> rollback.holders = rollback.holders | (1 << peer)
	:: else
	fi;
	if
	:: contains(rollback.holders, peer) && (max(reportedCommit, getPosition(self.log)) >= rollback.erasedPosition ||
		isPrefix(self.log, entries) && getPosition(entries) >= rollback.erasedPosition) -> reportRollback()
	:: else
	fi
}

/* The answer carries the peer's entries up to lastIndex, which covers size limits and peers that send none. */
inline handleProbeResponse(peer, lastIndex, commitIndex) {
	entries = getPrefix(nodes[peer].log, commitIndex);
	reportedCommit = getPosition(entries);
	entries = getPrefix(nodes[peer].log, lastIndex);
	recordHolder(peer);
	adoptTerm(nodes[peer].term);
	if
	:: check.isActive -> recordRestartAnswer(peer)
	:: else
	fi;
	copyEntries(nodes[peer].log)
}

/* The boot record names the last synced batch, so it exposes every earlier image. */
#if defined(BOOT_RECORD_IGNORED)
#define isBeforeBootRecord(imageIndex) false
#elif defined(ACK_BEFORE_BOOT_RECORD)
#define isBeforeBootRecord(imageIndex) ((imageIndex) + 1 != getLastIndex(self.log))
#else
#define isBeforeBootRecord(imageIndex) true
#endif

inline restartNode() {
	self.role = FOLLOWER;
	resetCheck(!isRecovering && rollback.isUnreported);
	check.awaitsFirstAppend = check.isActive || !HAS_ROLLBACK;
#ifdef KNOWN_COMMIT_NOT_STORED
	knownCommit = 0;
#endif
	rollback.holders = 0;
	rollback.loadedIndex = (rollback.isUnreported -> getLastIndex(self.log) : 0)
}

/*
 * The image has any earlier term, no vote, and any log of that term or an earlier one. An entry that
 * no peer holds was never committed, so no holder needs it.
 */
inline rollBackVolume(imageTerm, logTerm, lastIndex) {
	sharedCount = max(countSharedEntries(self.log, nodes[1].log), countSharedEntries(self.log, nodes[2].log));
	entries = getPrefix(self.log, sharedCount);
	rollback.hasOccurred = true;
	rollback.isUnreported = true;
	rollback.erasedTerm = self.term;
	rollback.erasedCommit = countSharedEntries(self.log, committedLog);
	rollback.erasedPosition = getPosition(entries);
	if
	:: !rollback.includesReboot && isBeforeBootRecord(lastIndex) -> reportRollback(); beginRecovery()
	:: else
	fi;
	self.log = getPrefix(terms(logTerm).log, lastIndex);
	self.commit = 0;
	self.term = imageTerm;
	self.hasVoted = false;
	promiseTerm = getTerm(self.log, getLastIndex(self.log));
	knownCommit = 0;
	restartNode()
}

/* The node may know that an entry of its term is committed. */
#define isCaughtUp (self.term > 0 && getTerm(self.log, min(getLastIndex(self.log), terms(self.term).commit)) == self.term)

/* Core.updateCommitFloor. leaderless.pml relies on a log that holds every entry whose commit the node acknowledged. */
#ifdef FLOOR_IGNORES_KNOWN_COMMIT
#define reachesKnownCommit true
#else
#define reachesKnownCommit (getPosition(self.log) >= knownCommit)
#endif
#define canSetCommitFloor (!isRecovering && reachesKnownCommit && isCaughtUp && !check.isActive)

inline learnCommit() {
	sharedCount = countSharedEntries(self.log, terms(self.term).log);
	self.commit = max(self.commit, min(sharedCount, terms(self.term).commit))
}

#define canPropose (self.role == LEADER && getLastIndex(self.log) < MAX_INDEX)
#define canFollow(t) ((t) >= self.term && terms(t).leader != NONE && terms(t).leader != _pid)
#define receiveVoteRequest(n) \
	:: d_step { n != _pid && nodes[n].role == CANDIDATE && nodes[n].term >= self.term -> handleVote(n) }

/* The peers are symmetric, so node 2 does not win term 1. */
#define runElections \
	:: d_step { _pid != 2 && terms(1).leader == NONE -> terms(1).leader = _pid; self.role = LEADER } \
	:: d_step { HAS_COMMIT_INDEXES -> learnCommit() } \
	receiveVoteRequest(0) receiveVoteRequest(1) receiveVoteRequest(2) \
	:: d_step { self.term < MAX_TERM && terms(1).leader != NONE && followsTermGap(self.term + 1) && canVote(getPosition(self.log)) -> \
		self.term++; self.hasVoted = true; self.role = CANDIDATE }

/* In both processes, the local variables are the arguments of one step, and 0 between steps. */
active proctype runRestartedNode() {
	byte source, lastIndex, argument;
	do
	runElections
	:: d_step { canPropose -> proposeEntry() }
	:: atomic {
		select(source : 1 .. MAX_TERM);
		if
		:: canFollow(source) ->
			select(lastIndex : 0 .. getLastIndex(terms(source).log));
			select(argument : 0 .. 1);
			d_step {
				if
				:: acceptsLeaderLog(source, lastIndex) -> handleAppendAfterRestart(source, lastIndex, argument)
				:: else
				fi;
				finishStep()
			}
		:: else -> source = 0
		fi
	}
	:: atomic { !isRecovering ->
		select(source : 1 .. 2);
		select(lastIndex : 0 .. (getPosition(nodes[source].log) > getPosition(self.log)) * getLastIndex(nodes[source].log));
		select(argument : 0 .. check.isActive * countSharedEntries(nodes[source].log, committedLog));
		skip;
		d_step { handleProbeResponse(source, lastIndex, argument); finishStep() }
	}
	:: d_step { check.isActive && isCaughtUp && isCurrent -> resetCheck(false) }
	:: d_step { rollback.isUnreported && !isRecovering -> expireTimeouts(); finishStep() }
#ifdef EXPECT_UNDETECTABLE_LOSS
	:: d_step { checkProperty(isUnreachable, isPrefix(getPrefix(terms(1).log, terms(1).commit), committedLog)) }
#endif
	:: d_step { !rollback.isUndetectable && getLastIndex(self.log) < rollback.erasedCommit -> checkProperty(holdsAcknowledgedCommits, !canSetCommitFloor) }
	:: d_step { restartNode() }
#ifdef RECOVERY_NOT_STORED
	:: d_step { isRecovering = false; restartNode() }
#endif
	:: atomic { HAS_ROLLBACK && !rollback.hasOccurred && terms(1).leader != NONE ->
		if
		:: rollback.includesReboot = true
		:: skip
		fi;
		select(argument : 1 .. self.term);
		select(source : 1 .. argument);
		select(lastIndex : 0 .. getLastIndex(terms(source).log));
		skip;
		d_step { rollBackVolume(argument, source, lastIndex); finishStep() }
	}
	od
}

active [NODE_COUNT - 1] proctype runPeer() {
	byte source, lastIndex;
	do
	runElections
	:: d_step { canPropose -> proposeEntry() }
	:: d_step { canPropose && isRecovering && restarted.term == self.term && terms(self.term).recoveryIndex == 0 -> handleRecoveryRequest() }
	:: atomic {
		select(source : 1 .. MAX_TERM);
		if
		:: canFollow(source) ->
			select(lastIndex : 0 .. getLastIndex(terms(source).log));
			skip;
			d_step {
				if
				:: acceptsLeaderLog(source, lastIndex) -> acceptEntries(source, lastIndex); commitEntries(source, lastIndex)
				:: else
				fi;
				source = 0;
				lastIndex = 0
			}
		:: else -> source = 0
		fi
	}
	od
}
