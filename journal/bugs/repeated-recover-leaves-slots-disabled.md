# A repeated `recover` succeeded while the shard served no slot

**Found by** a model tester of the operator's tools. After a slot move, `recover --force` was interrupted while it waited for the new epoch, and repeated at once. It exited with 0, and the shard answered nothing until a third run.

**Cause.** The new epoch could elect a leader, so it needed no recovery, and the search for disabled slots ignored shards without a leader. So did `adopt`, and `recover` without a configuration group.

**Fix.** If the document or any node shows slot tables, these commands wait three election timeouts for a leader in every shard, and fail if one has none. A `restore` that is refused for existing data names `recover --force` in such a cluster.

**Tests.** `test/configuration/repeated_recovery_test.go`.

**Cost.** After slot moves, `recover --shard` and a repeated `adopt` exit with 1 while any shard has no leader. Requests are not affected.
