# After a 4 s partition of the leader, gateways and Go clients sent no write for 10 s more

**Found by** a model tester of failovers.

**Cause.** The isolated leader redirected a read, and the next slot map omitted it, so the search no longer probed it. It resumed in its term, so no follower reported a new leader.

**Fix.** The members to probe always include the last leader. The number of followers to ask follows the longest list that a map has had; with seven replicas, a shortened one could have ended the search too early.

**Test.** `TestSearchFindsALeaderThatTheSlotMapOmits` and `TestSearchCoversEveryMajorityThoughTheSlotMapOmitsMembers`.
