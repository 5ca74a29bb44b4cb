# A follower with a majority considered itself isolated

**Found by** a model tester, on real processes.

**Symptom.** After the leader of three nodes died, a follower served reads for 0.6 s and then refused them until the election. The other follower needed a snapshot, or its clocks stood still.

**Cause.** Only a peer's suspicions showed that it was reachable. A node that could not serve reads itself sent none, although its answers to queries counted, and a timer repeated them.

**Fix.** Every node whose answers count sends suspicions, with a flag if it cannot be the substitute. Each suspicion is answered, which needs no clock, and an answer counts even from an earlier term.
An answer to a query shows reachability too.

**Tests.** `TestFollowerBehindCompactedLogSupportsSubstitute` and `TestSuspicionIsAnsweredWithoutAClock`. On real processes, the longest gap between reads was 0.1 s in both variants.

**Cost.** Twice as many suspicion messages during an outage: 20 a second for each peer, by default.
