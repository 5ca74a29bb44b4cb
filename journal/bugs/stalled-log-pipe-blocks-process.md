# A log collector that stopped reading blocked the event loop

**Found by** a model tester of operations. With a full pipe on stderr, a leader answered nothing and a supervisor restarted no node.

**Cause.** Log lines were written synchronously.

**Fix.** `node`, `machine` and `local` write through a queue of 1 MiB, drop and count the lines beyond it, and wait at most 1 s for it at exit.

**Tests.** `TestNodeOutlivesTheReaderOfItsLog` and `TestBlockedOutputDropsAndCountsLines`. The case passes on real processes.

**Cost.** A process that panics or is killed can lose its last lines.
