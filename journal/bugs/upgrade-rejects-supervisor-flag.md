# New nodes refused a flag of the old supervisor

**Found by** a model tester of upgrades.

**Symptom.** Under a running supervisor of the previous release that had `--recover`, no node restarted once the new binary was installed.

**Cause.** That supervisor passes `--after-recover`, which was removed when `--recover` got an ID.

**Fix.** The flag is accepted and has no effect.

**Tests.** `TestNodeAcceptsFlagOfEarlierSupervisor`. The tester's script passes.

**Cost.** None.
