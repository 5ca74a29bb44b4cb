# The estimate for a stopped clock entered log time

**Found by** the simulator: seed 100003174 at 199cdc2 gained 131 µs.

**Cause.** A leader whose clocks stop advances its raw clock by estimates. If its boot clock had run fast just before, both exceeded real time in the interval that contained the stop.

**Fix.** Log time counts no interval in which the clocks were seen to stand still.

**Test.** `TestEstimatedTimeOfAStoppedClockIsNoLogTime`. The seed passes.

**Cost.** Such a stop delays expiry by up to two more heartbeat intervals.
