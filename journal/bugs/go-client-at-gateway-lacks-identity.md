# A Go client at a gateway verified no cluster, and its feed waited forever

**Found by** a model tester of the clients, with a gateway in `Options.Addresses`. After another cluster had started at that address, the running client debited a card there. On a healthy cluster, `FollowFeed` yielded neither a batch nor an error.

**Cause.** A gateway's `INFO` stated no cluster, so all gateways had one identity, with the zero incarnation. The client built its stream keys from that, and retried `NOFEED` without a limit.

**Fix.** A gateway states its cluster ID, incarnation and newest restore in `upstream_cluster`. The client pins the first one, and follows a restore by the rules for nodes. A read of the feed at a gateway fails at once, as in 0.4.0, now with `ErrInvalidArgument`.
The field is new because a running client of 0.4.0 would take an upgraded gateway with a `cluster_id` for another cluster.
`gateway --seeds` accepted a gateway too, and then stated the zero incarnation and refused transactions. It now exits with the cause, also before `--replace` takes over. The manual has always required nodes.

**Limits.** A client or a gateway of 0.4.0 verifies nothing, as before. `ClusterID` and `Incarnation` still need the addresses of nodes.

**Tests.** `TestGoClientOfAGatewayRefusesTheFeedAndAnotherCluster`, `TestGatewayRefusesAGatewayAsItsSeed` and `TestClientOfAGatewayStaysWithItsClusterAndFollowsItsRestore`.

**Cost.** None for a request.
