# Leadership keeps returning to a node with a slow clock

**Found by** a model tester of the clock fixes: 22 elections in 80 s with a `rebalance_delay` of 1 s. No write was delayed.

**Cause.** The slow leader hands over, and its successor needs one election timeout to measure that node's clock.

**Fix.** Open, and not attempted. The default delay exceeds that time.

**Tests.** An expected failure in `test/knownissues`.

**Cost.** None.
