# Many throttled writers were reset

**Found by** a model tester of the commands and limits. Of 1,500 clients with 2,000 small writes each, half lost their connection.

**Cause.** Each connection parsed 32 KiB of writes into ten times that memory before it paused. Large requests were all read concurrently.

**Fix.** Once half of the buffer memory is used, a connection reads 4 KiB at first and parses 16 requests behind a waiting write. A large incomplete request waits for a reservation.
One is granted every 100 ms even without free memory, unless writes are throttled, so that stalled senders are evicted instead of blocking the others.

**Tests.** `TestManyThrottledWritersAreNotEvicted`. On real processes all 1,500 pipelines are answered.

**Cost.** More system calls while memory is scarce.
