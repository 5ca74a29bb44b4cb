# recover acted on an outdated plan

**Found by** a model tester of backup and restore.

**Symptom.** A paused node resumed while the command was querying. The shard served again, and was then fenced for an election timeout.

**Cause.** Seconds passed between the queries and an unconditional fence.

**Fix.** The command queries again just before, and stops if a node has returned or a leader has appeared. Each node repeats the second check at its fence.

**Tests.** `TestFenceIsRefusedAfterAnElectionSinceTheInventory`. The tester's script passes with `--remove-unreachable`.

**Cost.** Up to 2 s for silent nodes. An election within the last round trip can leave some nodes fenced.
