# Concurrent commands gave two nodes the same ports

Found by a model tester of the operator's tools. Commands for different shards chose the lowest free ports, and neither leader knew of the other's change.

While it waits for a learner, a command compares its ports with those of all shards. The learner yields to a voter or a lower ID, and is removed. Ports reserved for each shard were rejected, because they widen the range that firewalls must open.

Test: `TestLearnerGivesUpPortsThatAnotherShardHasTaken`. The case passes on real processes. Cost: one command must be repeated.
