# The log kept for a slow follower made its leader refuse writes

Found by a model tester.

- **Symptom.** A leader with 100 MiB of data on a machine of 512 MiB answered `OOM` until minutes after a follower's disk had been slow.
- **Cause.** The leader kept the follower's log whatever memory remained, and the guard counted that log and [its garbage](follower-restart-stops-debits.md) as data.
- **Fix.** The guard counts that log, beyond 32 MiB, as available, and the leader drops it when memory becomes critical.
  Dropping it as soon as memory is low was rejected: a leader can stay at that level under a constant load, and its followers could then never catch up.
- **Tests.** `TestLogForSlowFollowerRefusesNoWrite`.
- **Result.** On real processes, no write was refused in two runs.
- **Cost and limits.** Under memory pressure the follower needs another snapshot. Other nodes of the machine still see that log as used memory.
