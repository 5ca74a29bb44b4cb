# Clients during slot moves

## Problem

A router took every `MOVED` for a change of its shard's leader. The slot map was fetched at most once a second, from a random node, and a shard that had lost a slot was closed. Its plain writes in flight then became uncertain, also those of the slots that stayed.

## Routing

| Option | Verdict |
|---|---|
| A `MOVED` that also names the shard, for our own clients | Not built. It names one slot and one address, so each of hundreds of slots would need its own redirect, and a new shard would have no known members |
| Follow the redirect, and let the handshake reject the other shard | Not built. The search suspends all slots of the source meanwhile |
| **Fetch the map from the node that redirected, if the target is no listed member** | A handover to a member that was just added costs one fetch more |

Sixteen moves end at about the same time, and each source knows its own first. Maps are therefore merged by their versions. Merging for ever would ignore the lower versions of a restored cluster, so it ends 5 s after the last change.

In a gateway, a write could follow its predecessor while that one's connection was active. After a move they are in different routers, so that rule alone reorders them. Comparing routers for each request would cost the read path. Instead, a new map interrupts the queues of the moved slots.

## Reads of whole shards

Comparing slot maps before and after a scan is not enough, because an idle client's map is up to 10 s old. Each reply therefore states the slots that it covers.

The Go client scans again only the slots that it has missed. A gateway has only the cursor's 53 bits, all in use. A field for the map's digest would have had about 10 bits, and missed one change in a thousand.
The digest is instead XORed into the node's fingerprint, which has 24 bits with 64 shards. The price: a gateway that has not seen the cursor cannot tell a failover from a move, and begins the whole scan again after either.
At first, two gateways with different maps restarted each other's scans until the older map was refreshed. A cursor that does not match now fetches the map.

At first, `DBSIZE` failed from the copy until the end of the purge. Keys expire in groups without being visited, so a count for each slot does not suffice.

| Option | Verdict |
|---|---|
| A count for each slot in each expiry group | Not built. Every write would compute a slot, also without a move |
| A pass for each `DBSIZE` | Not built. It stops the event loop in proportion to the shard |
| **A counter with its own expiry groups, only for moving or unserved slots** | A background pass fills it from `Begin`, so that it is complete at `Release`. A target needs no pass. It takes 16 to 32 bytes for each distinct expiry time of those keys, which no limit counts |

If the pass is incomplete, as after a reassignment, `DBSIZE` continues it for 65,536 cells and then answers `TRYAGAIN`, after which a router backs off with all reads of the shard.

## Result

Five plans took a cluster from 4 to 6, 3, 5 and 4 shards in 20 s, with backups in a loop. All nodes and clients shared three CPUs of a busy host, so the times show only that nothing stalled.

| Client | Requests | Failed | Wrong | Longest read |
|---|---|---|---|---|
| Go client | 170,016 | 0 | 0 | 72 ms |
| Gateways | 170,065 | 0 | 0 | 77 ms |
| The generator's loop driver | 170,138 | 0 | 0 | 68 ms |
| redis-py, cluster mode | 12,832 | 0 | 0 | |
| ioredis, cluster mode | 37,618 | 0 | 0 | |
| Go client of 0.3.0 | 26,758 | 223 | 0 | |
