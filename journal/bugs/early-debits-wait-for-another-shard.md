# Debits waited for another shard after an application's start

**Found by** a model tester of [the examples' debit queue](go-example-retry-storm.md).

**Symptom.** The go-redis and ioredis examples started while the cluster was down. One shard returned, but its waiting debit expired behind four debits of a shard that stayed down.

**Cause.** A debit chose its queue when it began. Before the first slot map, all keys had the same queue.

**Fix.** A debit waits for the first slot map, and then enters the queue of its shard.

**Test.** `TestDebitBeforeTheFirstSlotMapDoesNotWaitForAnotherShard`, and the tester's script on real processes.
