# One fenced node stopped a working shard

**Found by** a model tester of backup and restore.

**Symptom.** An interrupted `recover` had fenced one node. When it returned, the serving majority took its epoch, in which nobody could campaign.

**Cause.** An epoch spread with any message.

**Fix.** It spreads only with a log position or an election of that epoch, either of which needs a fenced majority. Other messages are dropped whole. The fence is not undone, because its command may still be running.

**Tests.** `TestLaterEpochAffectsANodeOnlyOnceAMemberHasItsLog`, and the simulator's `fenceOneVoter`. The tester's script passes with `--remove-unreachable`.

**Cost.** The fenced node stays out until it is emptied, as `status` advises.
