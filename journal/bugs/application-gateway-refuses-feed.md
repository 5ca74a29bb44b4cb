# A gateway beside an application refuses the change feed

**Found by** a model tester of the access rules. With its documented `read-write` user, each read of the feed got `NOPERM`.

**Cause.** Such a gateway has its own user's role on the nodes, and only `admin` had both writes and the feed.

**Fix.** The role `gateway` has both. Giving `read-write` the feed instead would widen the access of existing users. A command stores the role only after the upgrade, because an earlier release would ignore all of the users.

**Test.** `TestApplicationGatewayServesTheFeed`.
