# A survivor without a majority redirects to dead nodes

**Open. Found by** a model tester. With two of three nodes killed, the third answers every read with `MOVED` to one of them instead of `CLUSTERDOWN` (`survivor_redirects_to_dead_node`).

**Cause.** A node that hears no majority redirects, because its peers may work behind a partition.

**A fix that was undone.** Such a node connected to the other voters' client ports twice a second. If at least half of the voters refused, it answered `CLUSTERDOWN`, except to libraries that fetch a map only after `MOVED`.
A model tester then put one node behind a firewall that rejects connections with a reset. `redis-cli`, and go-redis without `CLIENT SETINFO`, got `CLUSTERDOWN` for over 30 s from a shard that had a leader.
That is worse than the wrong error from a shard that is down. Without the probes, both clients resume after the election.

**Why no reply suits both.** Stopped processes and that firewall both reset the node's connections and refuse new ones. The node sees the same in both runs, and behind the firewall its clients need the redirect.
Alternating the two replies would still redirect to dead nodes, and would fail half of the `redis-cli` calls behind the firewall.

**A lead that was not reproduced.** A draft test twice saw no loss of the leader in a lone survivor's status for 60 s. In seven runs with three or five nodes, `/v1/status` showed leader 0
one election timeout after `SIGKILL` or `SIGSTOP` with either timing, and within 0.1 s of `SIGTERM`. `INFO` and `leasekv status` agreed. `GetLeader` names a leader only while the promise to it lasts.
A query of the role or of `cluster_state` would have that symptom: they stay `follower` and `ok`.
