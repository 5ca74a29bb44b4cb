# A gateway beside an application refuses the change feed

**Found by** a model tester of the access rules. With its documented `read-write` user, each read of the feed got `NOPERM`.

**Cause.** Such a gateway has its own user's role on the nodes, and only `admin` had both writes and the feed.

**Fix.** The role `gateway` has both. Giving `read-write` the feed instead would widen the access of existing users. The file stores it as `read-write` with two fixed rules, which 0.4.0 reads and writes unchanged.

A first version stored the name of the role once the shards were upgraded. A model tester showed that supervisors and gateways of 0.4.0 then ignored all of the cluster's users, and readmitted removed ones.

**Test.** `TestApplicationGatewayServesTheFeed`, `TestGatewayRoleIsStoredWithTheRolesOfEarlierReleases`.
