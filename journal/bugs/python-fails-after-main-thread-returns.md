# The redis-py example failed once the main thread had returned

Found by a model tester of the examples. Worker threads that outlived the main thread got an error from every call.

**Cause.** Python shuts down every `ThreadPoolExecutor` before it waits for the other threads.

**Fix.** Attempts run on daemon threads that share a queue. The cost is 30 more lines to copy.

**Test.** `TestStoreFollowsTheLifecycleOfItsProcess`. On real processes, the debit and the read succeed.
