# A leftover `--recover` kept an intact majority down

**Found by** a model tester of outages.

**Symptom.** Two machines of five kept the flag. After a full restart with a third machine down, no shard served.

**Cause.** A repeated flag made a node wait for every voter, without a timeout.

**Fix.** The ID of recover-flag-repeated.md identifies a leftover, which has no effect.

**Tests.** `TestRecoverFlagLeftOnEveryMachineSurvivesFullRestart` and `repeated_recover_flag.txt` restart with a minority down. The tester's script passes with an ID.

**Cost.** None beyond that of the ID.
