# A node that could not read became the substitute

**Found by** a model tester, on real processes.

**Symptom.** A leader returned from a reboot within one election timeout, or a follower restarted after its leader's death. About half of the reads that followed
the slot map went to that node, which held them and answered `TRYAGAIN`, although its peers were serving.

**Cause.** When choosing the substitute, a node checked its peers but assumed that it could serve itself. It then published its choice against that of the real substitute.

**Fix.** One predicate, `canServeReads`, decides both a node's own eligibility and the flag in its suspicions. It excludes a node that abstains, needs a snapshot, has no
confirmed state hash or is isolated. A node whose suspicions get no answers is isolated even if it hears its peers.

**Tests.** `TestRestartedNodeIsNoSubstitute`, `TestNodeWithUnconfirmedHashIsNoSubstitute` and `TestNodeThatCannotSendIsNoSubstitute`. On real processes, none of 120 reads failed in either variant.

**Cost.** None. A node of an earlier release can still choose itself.
