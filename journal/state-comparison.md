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

## Acting on a difference

The sections above describe the first design. Reporting was not enough: a follower with a flipped bit took over and
served 900777 for 100777 (`corruption.md`). The verdicts below are from reasoning; only the chosen options were built.

| Question | Rejected | Chosen |
|---|---|---|
| Who is right | The leader: a diverged one would erase the healthy copies. A majority that agrees with the leader at a later index: an overwrite can repair the leader in between | A majority of voters with one hash at one index. The leader announces it in appends, and each node, the leader too, judges itself |
| A follower that lags by more than 256 entries | A longer history: no length suffices | It keeps one announced hash until it has applied that index |
| Members that report different indexes | Checkpoint indexes: more fields, and no answer from protocol 2 | From a first difference until a majority confirms it, the leader serves nothing and accepts no write, so all reach one index |
| A diverged follower wins before any comparison | Hashes in votes: the voters are at different indexes | The same rule from the start of each term. The responses that commit the first entry suffice, unless commands were unapplied; then it costs a round trip and the followers' apply time |
| No majority | Serving: either side may be wrong. Discarding: likewise | The shard keeps replicating, and serves nothing until another voter decides |

A follower that is built from the leader's snapshot only repeats the leader. So an unconfirmed leader sends no snapshot
while a follower that differs responds; an operator ends that state by stopping the node that is wrong. If the healthy
voter is unreachable while a diverged leader rebuilds the third, the wrong state gains the majority. That is two faults in three nodes.

In the simulator, a follower that was corrupted when the leader stepped down took over in only 2 of 10,000 seeds: a
heartbeat was presumably still in flight and exposed it. Corrupting it during its campaign gives 1,239 such elections in 35,000 seeds,
with no violation. Without the rule for new leaders, the fifth seed reads the wrong value.

The rule for new leaders costs availability under lag. With 300 ms of loop lag on every node, 2 of 31,100 seeds missed P5
while a leader waited for hashes. In one, the follower applied its backlog at 16 KiB an iteration; a follower now applies
earlier terms at once, as the leader does. In the other, the first commit came at 1.97 election timeouts, after a late
election and a snapshot transfer, and the additional round trip exceeded the limit. That round trip was [later removed](takeover-round-trips.md).
