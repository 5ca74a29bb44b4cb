# A scan was redirected to another shard

**Found by** the short audit, in 2 of about 15 runs: a `SCAN` at the nodes omitted a shard's keys, once during `restart --all` and once during `member move`.

**Cause,** by reading. A node that is empty or still loading has no slot table. Once it knows of a move or a reassignment, it redirects requests to the owner of their slot. A read without a key has the slot 0, so the node answered `MOVED` with another shard's address. The audit's client followed that, and continued its scan there.

**Fix.** Such a read now waits, or gets `CLUSTERDOWN` with the address of its own shard's leader.

**Test.** `TestKeylessReadIsNotRedirectedToTheOwnerOfSlotZero`.
