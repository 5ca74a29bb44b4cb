# One node's setting shortened the retention of request IDs

**Found by** a model tester of the commands and limits. A node with a retention of 1 minute led during a debit. Resent after 65 s to a leader that reported 1 hour, the debit was charged again.

**Cause.** The proposing node wrote its own setting into the command.

**Fix.** Each node reports its setting in the peer hello. A node uses, and `INFO` reports, the longest that it has heard in its shard, and it logs a difference. A leader has heard a majority, so a minority
cannot shorten the retention. A value in the log would need a feature version and a rule for lowering it. Nodes of a048044 neither report nor use the field, and `status` does not show a difference.

**Tests.** `TestShardRetentionIsTheLongestOfItsNodes`. On real processes the resent debit returns its first reply.

**Cost.** An optional field in the hello, which older builds ignore. A shorter retention applies once all nodes of the shard have restarted with it.
