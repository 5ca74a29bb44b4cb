# recover revived retired machines

**Found by** a model tester of maintenance.

**Symptom.** With an outdated cluster file, `recover --force` made two removed nodes serve old data. Their epoch then reached the real members and stopped them.

**Cause.** That of [the removed voter](recover-counts-removed-voter.md). Nodes also took a later epoch from any sender.

**Fix.** The same requirement on the responses. A node also ignores the later epoch of a removed node that does not lead.

**Tests.** `TestRecoveryPlans` and `TestLaterEpochAffectsANodeOnlyOnceAMemberHasItsLog`. In the tester's script `recover` refuses and the shard keeps serving.

**Cost.** None beyond that fix.
