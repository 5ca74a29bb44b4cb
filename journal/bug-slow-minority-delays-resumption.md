# A slow minority delayed the resumption of a healthy majority

**Found by** the simulator: seed 100066179 at 199cdc2, and a modified build that ran only `checkHealthyMajority`.

| Cause | Fix | Test |
|---|---|---|
| A candidate's own requests saturated its narrow links, and it then won | A candidate that has turned slow or lost its support does not take over while a fast peer is asking | `TestCandidateThatHasTurnedSlowYieldsToAFasterPeer` |
| A leader's rounds were too late for a lease, and its links lost the answers to its checks | The [rule for congested links](bug-release-behind-queued-appends.md) also applies to a missing lease | `TestLeaderReleasesIfItsOnlyLinkIsTooNarrowForALease` |
| A release overtook the last entries on a link that was fast in one direction, and the slow leader won again every 6 s | After a transfer, the former leader campaigns after all others | `TestFormerLeaderDoesNotWinIfItsSuccessorFails` |
| With E = 1 s, a leader with stopped clocks and slow links abandoned each transfer during its preparation | It skips the preparation from a round trip of E/10 | `TestLeaderWithStoppedClocksHandsOverDespiteAShortElectionTimeout` |

**Cost.** A failed transfer takes E/10 longer if only the former leader can win.

**Open.** Two of 209,654 runs of that build missed the check's limit for other reasons. A node with a round trip of 0.197 E, just below the E/5 that counts as slow, won, and had a lease but no write within 2 E.
A leader with stopped clocks and 4.5 s of lag was still in its term after 38 s.
In seed 100218289 at 6cb7fd4, all nodes lagged, and a second candidate raised the term just after the first had won, so that reads resumed after 2 E. No fix of these three was attempted.
