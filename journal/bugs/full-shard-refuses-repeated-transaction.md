# A full shard answers `OOM` to a repeat

**Found by** a model tester of payments. A resent transaction of two debits got `OOM`, which means "not executed", although both had been charged.

**Cause.** The check for a repeat examined only the outer command. It also examined only the applied state, so it missed an earlier attempt that awaited its commit.

**Fix.** `checkWriteMemory` admits a transaction if it would admit each step, settlements included. Before it refuses a request ID, it waits for the unapplied writes of that key, which can delay an `OOM` by one commit.

**Test.** `TestFullShardJudgesATransactionByItsSteps` and `TestFullShardAnswersTheRepeatOfAnUnappliedDebit`.
`TestEveryFormOfACommandMeetsTheRulesOfTheBareOne` runs every command on keys bare, in `MULTI`, in `EVAL` and sequenced, on a normal, a full and an idle shard.
