# Leadership kept returning to a node with a slow clock

**Found by** a model tester of the clock fixes: 22 elections in 80 s with a `rebalance_delay` of 1 s. No write was delayed.

**Cause.** The slow leader hands over, and its successor needs one election timeout to measure that node's clock. Two slow nodes also handed over to each other.

**Fix.** A node that has left for that reason reports no latency for 2 E, without which leadership does not return. It also prefers a target whose clock is faster than its own.
Ranking every slower clock last broke P5 in the simulator: to a leader whose clocks have stopped, all healthy followers can look slow.

**Tests.** `TestLeadershipDoesNotReturnToSlowClock` and `TestLeaderWithSlowClockSkipsAnotherSlowClock`. On real processes there was one election in 30 s.

**Cost.** Leadership returns no sooner than 2 E after such a handover.
