# A restart check that never ended stopped a follower's leaderless reads

**Found by** a model tester of elections, with the simulator's seed 1000740006853 and `--sequencing` at d79a699c. Two of three nodes answered 4 of 12 reads while the leader was silent.

A check ends once a majority without the node has answered with intact logs. It counted only each peer's first answer, and sent no probes after 1.5 E. So it never ended if a needed peer was recovering or down at the restart.
Much later, the leader fell silent, and the follower probed its peers before the election. It took a commit that it had merely missed for a sign of a rollback, and abstained from queries.

The first answer after a peer's recovery now counts, and a follower whose check has timed out probes the missing voters at each heartbeat. With an interval of E/10, one seed still silenced the leader before the next probe; a window of one heartbeat remains. Ignoring such a commit was rejected, because it can be real evidence.

`TestRestartCheckEndsWhenAMissingVoterReturns` fails without either part.
