# The Node examples delayed the exit of their process by 20 s

Found by a model tester of [the examples' routing](../example-routing.md), with `close` during two pending debits.

**Cause.** The rejected commands retired the closed connection, which started a timer that nothing cleared.

**Fix.** A closed connection starts no timer. It has no cost.

**Test.** `TestStoreFollowsTheLifecycleOfItsProcess`. On real processes, both libraries exit at once.
