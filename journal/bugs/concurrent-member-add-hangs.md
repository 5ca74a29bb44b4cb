# The loser of a port collision waited for its whole timeout

**Found by** a model tester of the operator's tools, with two concurrent `member add` commands for one machine.

**Cause.** The leader refused a learner whose ports another shard had taken, and the command retried every refusal.

**Fix.** After a refusal, the command compares its ports with the leader's view, and plans again if they are taken.

**Tests.** `TestChangeChoosesOtherPortsIfAnotherShardTakesThem`, on real processes.

**Cost.** One more query after each refusal.
