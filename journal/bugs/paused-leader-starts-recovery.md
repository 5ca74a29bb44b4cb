# The late answer of a paused leader made an unproved majority recover

**Found by** the model checker of [the previous fix](growing-delay-starts-recovery.md), on real processes. No release has it.
Of five voters, one was down and three rebooted with read-only identity directories. With an election timeout of 5 s, the leader was paused for 14 s, while a proxy spread its last appends over that time and then forwarded 200 bytes at a time. The three began to recover, and the shard stayed down with all five running.

**Cause.** The resumed leader answered its queued probes before its timers made it step down, so the answers lacked its release.

**Fix.** An append must arrive after the late answer. A leader checks its quorum deadline before it produces appends, also one of 0.3.0 or 0.4.0.

**Tests.** `TestUnprovedLogEndStartsNoRecoveryUntilAnAppendFollowsTheLateAnswer`, and the growing delay and pause of the simulator's `TestLateAppendsStartNoRecoveryOfAnUnprovedMajority`, fail without the fix.

**Cost.** The recovery can begin one heartbeat later.

**Limits.** The rule relies on the order of a connection. An older append that is reordered behind the answer would satisfy it (by reading).
