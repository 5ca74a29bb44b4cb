# A follower of a healthy shard named itself master

**Found by** a model tester, on real processes.

**Symptom.** While a follower was loading, or once its link to the leader had been down for an election timeout, its slot map named itself. It held requests and answered `CLUSTERDOWN`.

**Cause.** A node knew a leader only while it held a promise to it, or from a hint of a later term.

**Fix.** The route has a `ReportedLeader`, which rests on recent evidence: an append that arrives during the load, or a follower's denial, which names the leader and answers
probes as well as suspicions. The report ends with a suspicion of its sender, a lost connection, a release, or E/10 of silence (at least 400 ms).

The hint of the current term was rejected as a source, because it outlives a dead leader, and would turn requests that wait for an election into redirects to that node.
Refusing the map without a known master was rejected too: each election would hide the other shards.

**Tests.** `TestLoadingNodeLearnsOfLeader`, `TestFollowerLearnsOfLeaderBehindCutLink` and `TestNodeWithoutLeaderNamesReportedLeader`. On real processes, the map named the leader in both variants.

**Cost.** One small message for each probe that a follower receives. The encoding is unchanged.
