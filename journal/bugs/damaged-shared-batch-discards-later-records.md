# One damaged batch of a shared log discarded all later records

**Found by** a model tester of rollbacks.

**Symptom.** With one flipped bit early in the current cycle on all three machines, `recover --force` lost 294 debits after its warning. Their records were intact.

**Cause.** The scan of a cycle ended at the first damage, even if that batch held only records of other nodes or of a checkpoint.

**Fix.** The scan continues, and the replay takes later records as long as they continue the node's log. The node still recovers, because the damage may hide further records.

**Test.** `TestDamagedBatchOfASharedLogHidesNoLaterOne` damages each batch in turn, with and without a reboot.

**Cost.** A start that finds damage reads the rest of that file, at most 32 MiB.
