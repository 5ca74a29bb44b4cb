# The feed waited forever after its user was removed

**Found by** a model tester of the clients. After `user remove`, a running `leasekv feed` of that user neither exited nor warned.

**Cause.** The Go client took a refused `AUTH` for an unavailable shard, and the command's only warning ends with the first batches.

**Fix.** The feed ends with `ErrAuthentication` if that is the last failure after `RetryTimeout`, and most nodes then refuse `AUTH`, so the command saves its checkpoint and exits with 1. A shorter refusal is still retried.
The first fix asked no other node. A checker showed that a valid consumer then exited in an outage whose only running machine had missed the rotation of its secret.

**Tests.** `TestFeedEndsIfItsUserIsRefused` and `TestFeedWaitsIfOnlyAMinorityRefusesItsUser`.

**Cost.** A consumer whose secret stays invalid for `RetryTimeout` must be started again.
