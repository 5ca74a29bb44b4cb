# `INFO` ran before the writes ahead of it

**Found by** a model tester of the commands and limits. A pipeline of `SET`, `DBSIZE` and `INFO` reported one key and then none.

**Cause.** Commands that need no replica were answered when parsed.

**Fix.** `INFO`, `CLUSTER INFO` and the slot maps are computed again at the head of the queue. The first result reserves the memory. Pausing the input instead would have delayed the reads behind a refresh of the slot map.

**Tests.** `TestInfoReflectsExactlyTheWritesBeforeIt`. Real processes report `keys=1`.

**Cost.** Such a command runs twice if it is queued behind another.
