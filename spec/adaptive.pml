/*
 * Promises of two durations, between a leader, the one follower that completes its majority, and a client that
 * times the lease. The third node can be elected as soon as that follower's promise has ended.
 *
 * Durations are ticks of real time. lease.pml shows that a lease ends within the duration of its promises
 * if the clocks keep their bounds. Here the leader's clocks may stand still forever.
 */

#define SHORT_PROMISE 1
#define LONG_PROMISE 3
#define MAX_TERM 1
#define MAX_INDEX 1
#include "common.pml"

/* No append is removed, and none has to be received, so every loss, delay, duplication and reordering is possible. */
typedef Round {
	unsigned request : 2;
	/* The shortest request of this round and the later ones. */
	unsigned promise : 2;
	unsigned nonce : 2;
	unsigned age : 2;
	unsigned isAcknowledged : 1
}
Round rounds[MAX_ROUND + 1];

/* The leader. Rounds up to releasedRound belong to terms that it has released. */
byte sentRound, confirmedRound, releasedRound;
/* The follower. imageDuration is the stored duration in the oldest copy of its disk that has one. */
byte promiseTimer, receivedRound, storedDuration, imageDuration;
byte processNonce = 1;
/* The client. probeRound, unless 0, had not been sent when its probe arrived. */
byte probeRound, probeAge;
bool isProbeConfirmed;

bool hasSuccessor;
hidden byte roundIndex, promiseCoversLease, isTimedReadCurrent, isUnreachable;

#define lease rounds[confirmedRound]

inline sendRound(duration) {
	sentRound++;
	rounds[sentRound].request = duration;
	rounds[sentRound].promise = duration;
	/* An outdated nonce would only keep a longer promise. */
	rounds[sentRound].nonce = processNonce;
#ifndef ROUND_KEEPS_OWN_PROMISE
	for (roundIndex : 1 .. sentRound) {
		rounds[roundIndex].promise = min(rounds[roundIndex].promise, duration)
	}
#endif
	skip
}

#if defined(DELAYED_APPEND_SHORTENS)
#define replacesPromise(round) (rounds[round].nonce == processNonce)
#elif defined(NONCE_UNCHECKED)
#define replacesPromise(round) (round > receivedRound)
#else
#define replacesPromise(round) (round > receivedRound && rounds[round].nonce == processNonce)
#endif

inline handleAppend(round) {
	promiseTimer = (replacesPromise(round) -> rounds[round].request : max(promiseTimer, rounds[round].request));
#ifdef SHORT_PROMISE_STORED
	storedDuration = max(storedDuration, rounds[round].request);
#else
	storedDuration = LONG_PROMISE;
#endif
	imageDuration = (imageDuration > 0 -> imageDuration : storedDuration);
	receivedRound = max(receivedRound, round);
	/* With more followers, the majority's round can be any earlier one, also one that this follower missed. */
	for (roundIndex : 1 .. receivedRound) {
		rounds[roundIndex].isAcknowledged = true
	}
	skip
}

inline restartFollower() {
	processNonce++;
	receivedRound = 0;
	promiseTimer = storedDuration
}

inline advanceRealTime() {
	promiseTimer = max(promiseTimer, 1) - 1;
	probeAge = (probeRound > 0 -> min(probeAge + 1, LONG_PROMISE) : 0);
	for (roundIndex : 1 .. sentRound) {
		rounds[roundIndex].age = min(rounds[roundIndex].age + 1, LONG_PROMISE)
	}
	skip
}

#ifdef WINDOW_UNCHECKED
#define coversWindow(window) true
#else
#define coversWindow(window) (window <= lease.promise)
#endif
#define servesTimedRead(window) (isProbeConfirmed && probeAge < window && confirmedRound > 0 && coversWindow(window))

#define exchangeRound(round) \
	:: d_step { releasedRound < round && round <= sentRound && !hasSuccessor -> handleAppend(round) } \
	:: d_step { max(releasedRound, confirmedRound) < round && round <= sentRound && rounds[round].isAcknowledged -> confirmedRound = round }

#if MAX_ROUND < 2 || MAX_ROUND > 3
#error "runShard lists 2 or 3 rounds"
#endif

active proctype runShard() {
	do
	:: d_step { sentRound < MAX_ROUND -> sendRound(SHORT_PROMISE) }
	:: d_step { sentRound < MAX_ROUND -> sendRound(LONG_PROMISE) }
	exchangeRound(1) exchangeRound(2)
#if MAX_ROUND == 3
	exchangeRound(3)
#endif
	/* The leader releases, and wins the next term. */
	:: d_step { !hasSuccessor -> releasedRound = sentRound; confirmedRound = 0; promiseTimer = 0 }

	:: d_step { processNonce <= MAX_RESTARTS -> restartFollower() }
	/* rollback.pml covers an image without a promise. */
	:: d_step { processNonce <= MAX_RESTARTS && imageDuration > 0 -> storedDuration = imageDuration; restartFollower() }
	:: d_step { promiseTimer == 0 -> hasSuccessor = true }

	:: d_step { probeRound == 0 -> probeRound = sentRound + 1 }
	:: d_step { probeRound > 0 && confirmedRound >= probeRound -> isProbeConfirmed = true }
	:: d_step { advanceRealTime() }

	:: d_step { confirmedRound > 0 && lease.age < lease.promise -> checkProperty(promiseCoversLease, !hasSuccessor) }
	:: d_step { servesTimedRead(SHORT_PROMISE) || servesTimedRead(LONG_PROMISE) -> checkProperty(isTimedReadCurrent, !hasSuccessor) }
#ifdef EXPECT_SHORTENED_PROMISE
	:: d_step { releasedRound == 0 && confirmedRound == 1 && lease.request == LONG_PROMISE && lease.age == SHORT_PROMISE ->
		checkProperty(isUnreachable, !hasSuccessor) }
#endif
	od
}
