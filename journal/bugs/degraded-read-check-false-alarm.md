# The check of degraded reads failed a node whose cut had just ended

**Found by** the simulator, in 4 of about 60,000 seeds.

**Cause.** The check let such a node end its isolation before the read. In those seeds the node noticed the cut only after its end, within the first round trip, and redirected the read.

**Fix.** The node has that one period of isolation also if it begins during the read.

**Tests.** The sweep from seed 90,000,000.

**Cost.** None.
