# A member command failed after an interrupted one

- **Found by** a model developer, and by the chaos scenario `replace` in 1 of 150 runs.
- **Symptom.** The command failed with "another command has changed the shard", although no other was running. On an overloaded host it also refused a change because a working voter was "unresponsive".
- **Cause.** The last step of the interrupted command took the revision of the new plan's first step. That step can be uncommitted, or still on its way to the log, and a plan numbers new nodes after those of all shards, so the two steps differ. A build that delays such requests by up to 150 ms showed it in 1 of 29 runs.
  The refusal rested on one observation, in which one late heartbeat counts as a failure.
- **Fix.** Before planning, the command waits for each leader to apply what its log holds. If a shard still commits the planned step with other IDs, ports or another preferred leader, it plans again. Any other change, such as `member cancel`, still ends it. A missing quorum must persist for 3 s.
- **Tests:** `test/maintenance/pending_change_test.go`, on real processes. The scenario then passed 60 of 60 runs with the delayed requests. Reusing the ports of a removed node that still runs was no cause: it delays the new node by 2 s.
- **Cost.** A command starts, or refuses, up to 3 s later if a shard has no leader or no quorum.
