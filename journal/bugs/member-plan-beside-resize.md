# Member commands missed a shard that a concurrent resize added

**Found by** a model tester of the operator's tools. `leasekv member` panicked if a resize added a shard just after its start. Slightly later, `drain` and `member move --from` succeeded, but left a leader or nodes of the new shard on the machine.

**Cause.** The commands assumed that the document has as many shards as their plan.

**Fix.** A plan with another number of shards is outdated, and is made again. A new shard's node is drained if a running plan drains its machine.

**Test.** `TestPlanIsOutdatedByAnotherShardCount`.
