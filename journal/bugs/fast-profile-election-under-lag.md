# `fast` misses 2 E if every node lags by 300 ms

**Found by** a model tester of elections and outages. A new leader took about 4 s, and rarely held a lease.

**Cause.** A round trip takes three or four lags, 0.9 to 1.2 s. The promise lasts 1 s, and a takeover needs four round trips: pre-vote, vote, commit and confirmation.

**Fix.** None is possible. Any safe protocol needs the promise, a vote and one acknowledged round: 1 s + 2 × 0.9 s = 2.8 s. A lease runs from the send time of a round, so one round trip uses up its 0.9 s.
The other two round trips stay. Without the pre-vote, a node that cannot win raises terms, and without the confirmation, a follower's read could miss an inherited write that the leader has revealed.
A full restart adds no needless wait: the promise runs from the start of the process, beside the loading, and the restart check ends once all voters have answered.

**Tests.** The simulator checks that this lag only delays the reads of an established leader.

**Cost.** With the default profile, the same four round trips and the start of the campaign take up to about 5.5 s after the promise, which is within 2 E.

The expected failure `fast_profile_election_under_lag` in test/knownissues shows what remains.
