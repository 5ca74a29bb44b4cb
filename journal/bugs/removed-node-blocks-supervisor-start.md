# A removed node kept its machine from starting

Found by a model tester of the operator's tools. The supervisor required every stored node to start before it asked for newer layouts, so a removed node with an unusable address blocked it for ever.

If a node fails or stays silent during the start, the supervisor asks the running nodes whether it is a voter, and goes on if it is not. Storing layouts before the start was rejected: a single node on a foreign directory could have supplied them.

Test: `TestMachineStartsAlthoughItsRemovedNodeCannotBind`. The case passes on real processes. Cost: `ready` waits only about 2 s for a learner.
