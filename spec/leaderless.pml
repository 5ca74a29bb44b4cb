/*
 * Confirmed commits and leaderless reads. The properties are P2 for a read by query and for a read by
 * lease. README.md lists what the model abstracts.
 */

/* The size of the model. check.sh overrides these. */
#ifndef NODE_COUNT
#define NODE_COUNT 3
#endif
#ifndef MAX_TERM
#define MAX_TERM 2
#endif
#ifndef MAX_INDEX
#define MAX_INDEX 2
#endif
/* The faults and the changes of membership in one run. */
#ifndef MAX_RESTARTS
#define MAX_RESTARTS 0
#endif
#ifndef MAX_WIPES
#define MAX_WIPES 0
#endif
#ifndef MAX_CHANGES
#define MAX_CHANGES 0
#endif

#define ALL_NODES ((1 << NODE_COUNT) - 1)
#ifndef INITIAL_VOTERS
#define INITIAL_VOTERS ALL_NODES
#endif

#if NODE_COUNT > 5 || MAX_WIPES > 1
#error "NODE_COUNT must be at most 5, and MAX_WIPES at most 1"
#endif

#include "common.pml"

#define NO_INDEX 7

/* At the start, node 0 leads term 1, and every node has applied its first entry, which has index 0. */
typedef Node {
	byte log;
	byte stableLog;
	unsigned term : 2 = 1;
	unsigned commit : 3;
	/* The commit index below which the node abstains, or NO_INDEX until a leader has caught it up. */
	unsigned commitFloor : 3;
	unsigned isRecovering : 1;
	/* The highest CommitAck that the node has ever sent. It may reach any node at any later time. */
	unsigned commitAck : 3;
	/* The node's answer to the query of the read. */
	unsigned answer : 3 = NO_INDEX
}

/* What the leader of a term has sent. Any earlier append may arrive at any time, or never. */
typedef Term {
	byte leader;
	bool hasEnded;
	byte log;
	byte commit;
	byte match[NODE_COUNT];
	/* The set of voters from each entry of this term on. */
	byte voters[MAX_INDEX]
}

Node nodes[NODE_COUNT];
Term termStates[MAX_TERM];
byte newestTerm = 1, committedLog, restartCount, wipeCount, changeCount;
/* The log up to the entry that a leader has appended for the recovering node. */
byte recoveryLog;

/*
 * The highest index that any node can have confirmed. A node may have applied and revealed any index
 * up to this one and its own commit index, so the model needs no applied index.
 */
byte confirmedIndex;
/* The highest index that any node can have revealed when the read arrived, or 0 before the read. */
byte requiredIndex;

hidden byte entries, node, follower, entryIndex, nodeSet, voterSet, durableIndex, leaderTerm;
hidden byte keepsCommittedEntries, isQueryReadCurrent, isLeaseReadCurrent, isUnreachable;

#define self nodes[_pid]
#define terms(t) termStates[(t) - 1]
#define hasLeader(t) (!terms(t).hasEnded)
#define isLeader(n) (terms(nodes[n].term).leader == (n) && hasLeader(nodes[n].term))

#define countNodes(set) (contains(set, 0) + contains(set, 1) + contains(set, 2) + contains(set, 3) + contains(set, 4))
#define isMajority(set, voters) (2 * countNodes((set) & (voters)) > countNodes(voters))
#define getVotersAt(log, i) ((i) == 0 -> INITIAL_VOTERS : terms(getTerm(log, i)).voters[(i) - 1])
#define getNewestVoters(log) getVotersAt(log, getLastIndex(log))
#define isOwnTerm(n, i) (max(getTerm(nodes[n].log, i), 1) == nodes[n].term)

#ifdef APPLY_BEFORE_CONFIRMATION
#define revealedIndex getLastIndex(committedLog)
#else
#define revealedIndex confirmedIndex
#endif

/* Core.isAbstaining */
#define isAbstaining(n) (nodes[n].commit < nodes[n].commitFloor)

/* Sets nodeSet to the nodes that satisfy condition, an expression of the variable node. */
#define collectNodes(condition) nodeSet = 0; for (node : 0 .. NODE_COUNT - 1) { nodeSet = nodeSet | ((condition) << node) }

/* Core.getCommitAck, and the part of Core.updateCommitFloor that follows a truncation. Runs after every step. */
inline finishStep() {
	checkProperty(keepsCommittedEntries, countSharedEntries(self.log, committedLog) >= self.commit);
#ifdef UNSYNCED_COMMIT_ACK
	durableIndex = self.commit;
#else
	durableIndex = countSharedEntries(self.log, self.stableLog);
#endif
	if
	:: !self.isRecovering -> self.commitAck = max(self.commitAck, min(self.commit, durableIndex))
	:: else
	fi;
	if
	:: self.commitFloor != NO_INDEX ->
		self.commitFloor = min(self.commitFloor, getLastIndex(self.log));
		/* A floor that has been reached is equivalent to 0. */
		self.commitFloor = (self.commit < self.commitFloor -> self.commitFloor : 0)
	:: else
	fi
}

/* Core.updateConfirmed counts by the leader's newest membership, and Core.confirmByReports by that at the index. */
inline confirmIndex(i) {
	collectNodes(nodes[node].commitAck >= i);
	voterSet = getVotersAt(self.log, i);
	confirmedIndex = (isMajority(nodeSet, voterSet) -> i : confirmedIndex);
	voterSet = getNewestVoters(self.log);
	confirmedIndex = (isLeader(_pid) && isMajority(nodeSet, voterSet) -> i : confirmedIndex)
}

/* Acknowledgements that nobody can use are discarded, which merges equivalent states. */
inline discardMatches(leaderNode, lastIndex) {
	leaderTerm = nodes[leaderNode].term;
	for (follower : 0 .. NODE_COUNT - 1) {
		terms(leaderTerm).match[follower] = (terms(leaderTerm).match[follower] > lastIndex -> terms(leaderTerm).match[follower] : 0)
	}
	skip
}

inline stepDown(n) {
	if
	:: isLeader(n) -> discardMatches(n, MAX_INDEX); terms(leaderTerm).hasEnded = true
	:: else
	fi
}

inline adoptTerm(n, newTerm) {
	if
	:: newTerm > nodes[n].term ->
		stepDown(n);
		nodes[n].term = newTerm
	:: else
	fi
}

inline proposeEntry(newVoters) {
	entryIndex = getLastIndex(self.log);
	terms(self.term).voters[entryIndex] = newVoters;
	self.log = appendEntry(self.log, self.term);
	terms(self.term).log = self.log
}

inline proposeCommand() {
	voterSet = getNewestVoters(self.log);
	proposeEntry(voterSet)
}

/* An election is one step. The write that makes a vote durable also holds the voter's log. */
inline runElection(electorate) {
	collectNodes(!nodes[node].isRecovering && getPosition(nodes[node].log) <= getPosition(self.log));
	voterSet = getNewestVoters(self.log);
	if
	:: contains(electorate, _pid) && (electorate & nodeSet & voterSet) == electorate && isMajority(electorate, voterSet) ->
		newestTerm++;
		for (node : 0 .. NODE_COUNT - 1) {
			if
			:: contains(electorate, node) ->
				adoptTerm(node, newestTerm);
				nodes[node].stableLog = nodes[node].log
			:: else
			fi
		}
		terms(newestTerm).leader = _pid;
		terms(newestTerm).commit = self.commit;
		proposeEntry(voterSet)
	:: else
	fi
}

/* Core.updateCommit. The leader counts only if it has synced the entry. */
inline commitIndex(i) {
	collectNodes((node == _pid -> countSharedEntries(self.log, self.stableLog) : terms(self.term).match[node]) >= i);
	voterSet = getNewestVoters(self.log);
	if
	:: getTerm(self.log, i) == self.term && isMajority(nodeSet, voterSet) ->
		self.commit = i;
		terms(self.term).commit = i;
		entries = getPrefix(self.log, i);
		checkProperty(keepsCommittedEntries, isPrefix(entries, committedLog) || isPrefix(committedLog, entries));
		committedLog = mergeEntries(committedLog, entries);
		discardMatches(_pid, i)
	:: else
	fi
}

/* Core.checkMembershipReady: the term's first entry and the previous change are confirmed. */
#ifdef CHANGE_BEFORE_CONFIRMATION
#define settledIndex self.commit
#else
#define settledIndex min(self.commit, confirmedIndex)
#endif

inline changeMembership(changedNode) {
	entryIndex = settledIndex;
	voterSet = getNewestVoters(self.log);
	if
	:: changedNode != _pid && isOwnTerm(_pid, entryIndex) && getVotersAt(self.log, entryIndex) == voterSet ->
		changeCount++;
		proposeEntry(voterSet ^ (1 << changedNode))
	:: else
	fi
}

/* Without restarts, only the order of syncs and acknowledgements matters, and the latter are steps of their own. */
inline acceptEntries(t, lastIndex) {
	entries = getPrefix(terms(t).log, lastIndex);
	self.log = mergeEntries(self.log, entries);
#if MAX_RESTARTS == 0
	self.stableLog = self.log
#endif
}

#define canFollow(t) ((t) >= self.term && terms(t).leader != _pid)

/* Core.receiveReport. The sender has at least the term of a leader that knew the commit. */
inline handleRelay(t, i) {
#ifndef RELAY_KEEPS_TERM
	adoptTerm(_pid, t);
#endif
	if
	:: self.commitFloor != NO_INDEX -> acceptEntries(t, i)
	:: else
	fi;
	self.commit = (sharesEntry(self.log, terms(t).log, i) -> i : self.commit)
}

/* The steps that concern entry i of the leader of term t. The three parts of an append are separate steps. */
#define receiveMessages(t, i) \
	:: d_step { canFollow(t) && i <= getLastIndex(terms(t).log) -> adoptTerm(_pid, t); acceptEntries(t, i) } \
	:: d_step { canFollow(t) && self.commit < i && i <= terms(t).commit && sharesEntry(self.log, terms(t).log, i) -> \
		adoptTerm(_pid, t); self.commit = i } \
	:: d_step { t == self.term && !isLeader(_pid) && !self.isRecovering && hasLeader(t) && i > terms(t).commit && \
		i > terms(t).match[_pid] && sharesEntry(self.log, terms(t).log, i) && sharesEntry(self.log, self.stableLog, i) -> \
		terms(t).match[_pid] = i } \
	:: d_step { !isLeader(_pid) && !self.isRecovering && self.commit < i && i <= terms(t).commit -> handleRelay(t, i) }

inline restartNode() {
	stepDown(_pid);
	self.log = self.stableLog;
	self.commit = 0;
#ifndef RESTARTED_NODE_ANSWERS
	self.commitFloor = NO_INDEX
#endif
}

/* Core.updateCommitFloor */
#ifdef RECOVERING_NODE_ANSWERS
#define canSetCommitFloor isOwnTerm(_pid, self.commit)
#else
#define canSetCommitFloor (!self.isRecovering && isOwnTerm(_pid, self.commit))
#endif
#ifdef FLOOR_FROM_COMMIT
#define newCommitFloor self.commit
#else
#define newCommitFloor getLastIndex(self.log)
#endif

/* Core.handleQuery. An answer of at least requiredIndex allows only correct reads, so the exhaustive searches omit it. */
#if defined(EARLIER_QUERY_COUNTS)
#define canAnswer true
#elif defined(QUERY_IGNORES_COMMITS) || defined(QUERY_IGNORES_PENDING) || defined(EXPECT_READ_WITHOUT_LEADER)
#define canAnswer (requiredIndex > 0)
#else
#define canAnswer (self.commit < requiredIndex)
#endif

/* Core.hasMajorityUpTo */
#ifdef QUERY_IGNORES_COMMITS
#define isAnswerCounted(n, limit) (nodes[n].answer != NO_INDEX)
#else
#define isAnswerCounted(n, limit) (nodes[n].answer <= (limit))
#endif

/* Answers up to limit count. The value that is served is also that at coveredIndex. */
inline serveQueryRead(limit, coveredIndex) {
	collectNodes(isAnswerCounted(node, limit));
	voterSet = getVotersAt(self.log, limit);
	if
	:: isMajority(nodeSet, voterSet) ->
		checkProperty(isQueryReadCurrent, coveredIndex >= requiredIndex);
#ifdef EXPECT_READ_WITHOUT_LEADER
		/* The only leader has failed, and its own acknowledgement did not confirm the entry. */
		checkProperty(isUnreachable, limit > confirmedIndex || newestTerm > 1 || isLeader(0) || nodes[0].commitAck > 0)
#endif
	:: else
	fi
}

/* Replica.IsKeyPending: the leader serves a key only if no entry up to its commit index changes it. */
#ifdef LEASE_IGNORES_PENDING
#define getCoveredIndex(applied) (applied)
#else
#define getCoveredIndex(applied) self.commit
#endif

/* Core.GetBoundedQuery: a follower applies the same rule once the answers do not exceed its commit index. */
#ifdef QUERY_IGNORES_PENDING
#define getQueryCoveredIndex(applied) (applied)
#else
#define getQueryCoveredIndex(applied) self.commit
#endif

/* By lease.pml, a lease ends before the next leader is elected. */
inline serveReads(applied) {
	checkProperty(isLeaseReadCurrent,
		!(isLeader(_pid) && self.term == newestTerm && isOwnTerm(_pid, applied)) || getCoveredIndex(applied) >= revealedIndex);
	if
	:: requiredIndex > 0 && !isAbstaining(_pid) ->
		serveQueryRead(applied, applied);
		serveQueryRead(self.commit, getQueryCoveredIndex(applied))
	:: else
	fi
}

#define canPropose (isLeader(_pid) && getLastIndex(self.log) < MAX_INDEX)

active [NODE_COUNT] proctype runNode() {
	/* The arguments of one step, and 0 between steps. */
	byte source, argument;
	do
	:: atomic {
		if
		:: select(source : 1 .. newestTerm);
			select(argument : 1 .. MAX_INDEX);
			if
			receiveMessages(source, argument)
			:: else
			fi
		:: newestTerm < MAX_TERM && getLastIndex(self.log) < MAX_INDEX -> select(argument : 1 .. ALL_NODES); skip; d_step { runElection(argument) }
		:: d_step { canPropose -> proposeCommand() }
		:: canPropose && changeCount < MAX_CHANGES -> select(argument : 0 .. NODE_COUNT - 1); skip; d_step { changeMembership(argument) }
		:: isLeader(_pid) && self.commit < getLastIndex(self.log) ->
			select(argument : self.commit + 1 .. getLastIndex(self.log)); skip; d_step { commitIndex(argument) }
		:: confirmedIndex < self.commit -> select(argument : confirmedIndex + 1 .. self.commit); skip; d_step { confirmIndex(argument) }
		:: d_step { self.stableLog != self.log -> self.stableLog = self.log }

		:: d_step { restartCount < MAX_RESTARTS -> restartCount++; restartNode() }
		:: d_step { wipeCount < MAX_WIPES -> wipeCount++; self.stableLog = 0; self.isRecovering = true; restartNode() }
		:: d_step { canPropose && wipeCount > 0 -> proposeCommand(); recoveryLog = self.log }
		:: d_step { self.isRecovering && recoveryLog > 0 && isPrefix(recoveryLog, getPrefix(committedLog, confirmedIndex)) &&
			isPrefix(recoveryLog, self.stableLog) -> self.isRecovering = false }
		:: d_step { self.commitFloor == NO_INDEX && canSetCommitFloor -> self.commitFloor = newCommitFloor }

		:: d_step { _pid == 0 && requiredIndex == 0 -> requiredIndex = revealedIndex }
		:: d_step { self.answer == NO_INDEX && !isAbstaining(_pid) && canAnswer -> self.answer = self.commit }
		:: d_step {
			for (argument : 0 .. min(self.commit, revealedIndex)) {
				serveReads(argument)
			}
			skip
		}
		fi;
		skip;
		d_step { finishStep(); source = 0; argument = 0 }
	}
	od
}
