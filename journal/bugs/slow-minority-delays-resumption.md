# A slow minority delayed the resumption of a healthy majority

**Found by** the simulator: seeds 100066179 at 199cdc2 and 100218289 at 6cb7fd4, and a modified build that ran only `checkHealthyMajority`.

| Cause | Fix | Test |
|---|---|---|
| A candidate's own requests saturated its narrow links, and it then won | A candidate that has turned slow or lost its support does not take over while a fast peer is asking | `TestCandidateThatHasTurnedSlowYieldsToAFasterPeer` |
| A leader's rounds were too late for a lease, and its links lost the answers to its checks | The [rule for congested links](release-behind-queued-appends.md) also applies to a missing lease | `TestLeaderReleasesIfItsOnlyLinkIsTooNarrowForALease` |
| A release overtook the last entries on a link that was fast in one direction, and the slow leader won again every 6 s | After a transfer, the former leader campaigns after all others | `TestFormerLeaderDoesNotWinIfItsSuccessorFails` |
| With E = 1 s, a leader with stopped clocks and slow links abandoned each transfer during its preparation | It skips the preparation from a round trip of E/10 | `TestLeaderWithStoppedClocksHandsOverDespiteAShortElectionTimeout` |
| All nodes lagged, and a voter reserved its vote for a contender that it could not answer. The candidate granted that contender a pre-vote after E/5, won at 0.24 E, and was deposed | A candidate grants no pre-vote for 0.3 E. Reads in seed 100218289 then resume after 1.49 E | `TestCandidateGrantsNoPreVoteWhileAReservedVoteMayArrive` |
| A node with a round trip of 0.197 E counted as fast and won. Its first write needs six round trips | It is slow from E/6 instead of E/5 | `TestContenderIsSlowIfItsFirstWriteWouldExceedAnElectionTimeout` |
| A leader with stopped clocks and 4.5 s of lag dated each response before it advanced its clock from that response. Its followers seemed silent, so it had no transfer target | It advances the clock first | `TestResponseThatAdvancesAStoppedClockCountsAsRecent` |

**Measured** with modified builds that force the faults:

| Faults | Runs | Violations before | After |
|---|---|---|---|
| Lag on all nodes, a partial cut and restarts | 50,000 | 1 | 0 with the wait of 0.3 E |
| The leader loses power, and a follower's links have a delay of 0.1 E to 0.21 E | 10,000 | 8 | 0 with the limit of E/6 |

**Cost.** A failed transfer takes E/10 longer if only the former leader can win. An election that needs the pre-vote of a failed candidate starts up to E/10 later.
The margin between a round trip under F1, at most 0.12 E, and the limit for a slow contender is 0.047 E instead of 0.08 E. The bound of 2 E remains empirical.
