# A secured gateway beside an application stops without its seed's admin port

**Found by** a model tester of the fix in [gateway-keeps-removed-user.md](gateway-keeps-removed-user.md), which had caused it. Release 0.4.0 served with a seed that had failed, or was a load balancer.
Without a configuration group, as under an own process manager or before `adopt`, every request got `CLUSTERDOWN` 31 s after the loss of the only seed. With a load balancer as the seed, it did from the start.

**Cause.** Without a document, the gateway confirmed its users only through the seeds, and expected each admin port at the seed's host.

**Fix.** Once the gateway has a slot map, it asks the nodes of that map instead. If a seed has no admin port, the members in the seed's slot map follow it.
The Go client no longer reports this `CLUSTERDOWN` as `ErrAuthentication`. The store reads the confirmation before the users, so that it cannot pair a new confirmation with old users; no test reaches that race.

**Tests.** `TestApplicationGatewayConfirmsUsersWithoutItsSeed`, `TestUnconfirmedUsersAreNoAuthenticationError`.
