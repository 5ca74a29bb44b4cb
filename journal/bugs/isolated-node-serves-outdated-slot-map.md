# A machine that was cut off served its outdated slot map for 10.8 s

**Cause.** A node refused the map only once it had no leader, and a follower keeps its leader until its promise ends.

**Fix.** It also refuses after 1 s of isolation, which it detects within about 0.6 s. Refusing at once was rejected: lagging event loops can isolate all nodes briefly, and no client could then start.

**Test.** `TestIsolatedNodeRefusesItsSlotMapBeforeTheElectionTimeout`. On real processes, a follower refused 1.7 s after the cut, and a leader after 1.3 s.

**Cost.** A stock client whose seeds all belong to a shard without a majority fails to start 9 s sooner.
