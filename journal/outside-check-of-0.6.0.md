# An outside check of 0.6.0

## Method

A recorder that shares only the Go client with this project ran five machines on one busy host. It sent payments, strings, hashes, scripts, transactions and feed reads through gateways, nodes and the Go client, and replayed each history on its own model (P1 to P9).
It had connections with `CLIENT TIMEOUT` and bulk pipelines, and tried the secrets of removed users. For P10, each export, archived time and restored backup had to match the feed at one timestamp. The checker rejected all 14 alterations of a valid history.

The faults were kills, pauses, partial partitions, lost packets, lost zones, wiped nodes and power losses, also of ext4 with a volatile cache. Runs combined them with slot moves, TLS, the replacement of a dead machine, and a rolling upgrade from 0.5.0.

| Commits | Runs | Requests | Faults | Slot moves | Exports | Archived times | Restored backups | Removed users |
|---|---|---|---|---|---|---|---|---|
| 4ce3a1f6, 4b4f7c1e, cd9d256e, f16af115 | 23 | 10.2 million | 692 | 393 | 567 | 48 | 19 | 103 |
| 87042330, after the fixes | 14 | 5.1 million | 394 | 280 | 398 | 32 | 16 | 72 |

On 4b4f7c1e, an import of 2 million keys also ran through kills and four resizes, and its export equalled the file.
Most runs had 2 to 4 shards, little data and about 4,000 requests a second. The peak load, large snapshots and steps of wall clocks were not covered.

## Findings

No run showed a wrong answer or a lost write.

| Finding | State |
|---|---|
| When a relay was killed or reloaded, debits in its tunnels waited 5.1 s. The HTTP/2 transport ends a stream only after the read of its body returns, and nothing interrupted that | Fixed: at most 0.44 s in ten such faults. `TestIdleTunnelEndsWithItsRelay` |
| A check that began during a cut reinstalled a detour after a later one had ended it | Fixed. `TestAddressesReturnToTheDirectPathOneAtATime` had failed in 40 of 40 runs |
| The upgrade test no longer required that a mixed cluster refuses new commands, or that the previous release's `backup` fails afterwards | Both checks are back |
| The manual said that requests wait while any leader may execute a timed-out write. They wait only for its attempt, and the next leader can commit it later | The sentence is corrected |
| If a machine dies while a resize adds a shard, `member move` is refused until `plan cancel`, as in 0.5.0. The plan can then blame the feature version instead of the dead node | Open |

Six runs had reports. Three came from a check of that wrong sentence. One of those also kept a warning of replaced writes, because a second zone lost power before the first had returned; otherwise that warning ended after about 2 s.
One had early expiry under a clock error of 30%, which the guarantees permit. In one, the recorder's own gateway held the port of a new node. The last is the open finding.

Every test that was removed or changed since 0.5.0 was compared with its replacement. Apart from the upgrade test, each is as strict, or follows a mechanism that was deliberately changed or deleted.
