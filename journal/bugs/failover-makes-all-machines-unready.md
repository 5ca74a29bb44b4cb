# A silent leader made every follower unready

**Found by** a model tester of the fix for [isolated followers](isolated-follower-reports-ready.md). From 1.7 s after the leader was paused, no node's `/readyz` answered 200, although the followers answered reads. A load balancer would have dropped every machine.

**Cause.** Any overdue heartbeat counted as lag. After a closed connection the computation overflowed, so a follower that was cut off that way stayed ready.

**Fix.** A follower does not lag while a majority reports the leader as silent, because nothing is committed then. After a closed connection, the silence counts from the start of the suspicion.

**Tests.** `TestFollowersOfADeadLeaderDoNotLag` and `TestFollowerLagsAfterLosingTheConnectionToItsLeader`.

**Cost.** None.
