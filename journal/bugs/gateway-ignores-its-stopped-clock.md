# A gateway timed remote leases with a clock that stood still

**Found by** a model tester, once. With `fast`, the clocks of a running gateway stopped for 3 s while a leader was frozen, and one read was stale.

**Cause.** Only the reads from the memory of local leaders probed the clock.

**Fix.** The gateway probes it before each batch of replies. After a stop it accepts only quorum reads for a minute, because the leases that it has timed also end late. A gateway that freezes together with its clocks still cannot notice that. The Go client has [the same rule](client-ignores-its-stopped-clock.md).

**Test.** `TestOnlyQuorumReadsCountAfterAStopOfTheClock`.

**Cost.** Two more readings of the clock for each batch.
