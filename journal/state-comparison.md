# Comparing replicas

A bug in the state machine that depends on local history makes replicas differ silently, until a failover changes
the answers. The hash of a state is available in constant time, but two replicas are rarely at the same index.

| Option | Cost | Verdict |
|---|---|---|
| `status` compares nodes that happen to be at one index | None | Under load they almost never are, and nobody runs `status` all day |
| The leader logs an entry with its hash, and followers compare when they apply it | A sync on every node for each check, also when idle; a new entry type on disk | Rejected |
| A periodic message of its own | A wake-up of 320 processes, and wake-ups are what this system pays for | Rejected |
| **Each append response carries the applied index and the hash; the leader keeps its last 256** | About 13 bytes a response, one store for each entry, 4 KiB | Chosen |

The costs are estimates from the encodings; only the last option was built. A follower that lags more than 256
entries is not compared until it has caught up. Only the leader sees the difference, and it cannot tell who is right,
so it reports and keeps serving. Stopping would turn one bad follower into an outage.

Indexes of an earlier epoch are skipped, because a recovery may have committed other entries there.

The simulator fails any run in which a leader reports a difference, which shows no false report in 40,000 seeds.
One test applies a command to a follower outside the log. Another seeds an epoch on real processes with two
different states, and finds the report in the log and in `status`.
