# A second candidate deposed the winner under lag

**Found by** the simulator, in seed 112272464, which also fails at bf1060f. Reads had not resumed after 2 E, although the second election was won after 1.94 E. Seed 112347566 at 41f0634 has the same cause.

**Cause.** Four of five nodes restarted, all lagged by 0.03 E, one was isolated, and the link between nodes 2 and 4 was cut. Both of those passed the pre-vote. Node 4 ranked first, but node 2 skipped to the higher term,
and won 0.24 E after it stood. Its first append reached the voters just after their wait of E/5 had ended and they had granted node 4 another pre-vote. Node 4's new term then deposed it.
A voter sends its vote only after the sync, and waited at least E/10 from then. The winner's append is a round trip away, which takes up to 0.12 E under that lag.

**Fix.** A node grants no pre-vote until E/6 after the sync of its vote, which is the longest round trip of a fast contender.

**Measured** with modified builds that force the faults:

| Faults | Runs | Deposed winners before | After |
|---|---|---|---|
| The state of seed 112272464 at the end of its faults, with new random delays | 1,000 | 10 | 0 |
| The same from the start of both campaigns | 1,000 | 464 | 0 |
| An isolated leader, two to four restarts, one cut link, and that lag | 20,000 | 32 | 0 |

**Cost.** If a vote takes more than E/30 to sync and its election fails, the next one starts up to E/15 later. The bound of 2 E remains empirical.

**Test.** `TestVoterGrantsNoPreVoteForARoundTripAfterItsVoteIsSent`.
