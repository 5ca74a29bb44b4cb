# A growing delay of a leader's messages made an unproved majority recover

**Found by** the checker of [the previous fix](unproved-node-misses-new-voters.md), on real processes. No release has it.
Of five voters, one was down and three rebooted with read-only identity directories. With an election timeout of 5 s, the delay of the leader's messages then grew to 14 s in steps of 2 s or 3.5 s. The three began to recover, and the shard stayed down with all five running.

**Cause.** The nodes took the span in which appends arrived for the span in which their sender led. It had long stepped down, but its release was delayed too.

**Fix.** The leader must also have answered a probe that was sent an election timeout and the request timeout after its first append arrived. A later answer of a former leader carries its release. [A paused leader](paused-leader-starts-recovery.md) needed a further condition. The node probes its leader even if its log lacks that member.

**Tests.** `TestUnprovedLogEndStartsNoRecoveryWithoutALateAnswerOfItsLeader`, and the growing delay of the simulator's `TestLateAppendsStartNoRecoveryOfAnUnprovedMajority`.

**Cost.** While it waits, the node sends one probe in each heartbeat interval to a leader that its log lacks.

**Limits.** By the code, a leader without a majority can outlast this wait during the copy of a takeover that follows several failed ones. That was not shown on processes.
