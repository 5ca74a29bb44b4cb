# A survivor without a majority redirected to dead nodes

**Found by** a model tester. With two of three nodes killed, the third answered every read with `MOVED` to one of them instead of `CLUSTERDOWN`.

**Cause.** A node that hears no majority redirects, because its peers may work behind a partition. It did not use the one sign of a stopped process, a refused connection.

**Fix.** Such a node connects to the other voters' client ports twice a second (`server/port_probe.go`). If at least half of the voters refuse, and no peer reports a leader, it answers `CLUSTERDOWN`.
The peer port would be weaker evidence, because a firewall or proxy can close it while clients are served.

A firewall that rejects all of a host's connections looks like stopped processes. rueidis, ioredis and redis-py then fetch another map after `CLUSTERDOWN`. go-redis, node-redis, Jedis and Lettuce do so only after `MOVED`,
so connections that name these libraries still get it. A machine that is off is as silent as one behind a partition, so redirects to it remain, as do those from the nodes of other shards.

**Tests.** `TestSurvivorAnswersClusterDownOnlyIfAMajorityRefusesConnections`. On real processes, none of six reads is redirected.

**Cost.** The probes. Behind a rejecting firewall, writes of rueidis fail until its next map, and a go-redis client that hides its name stays until its periodic refresh.
