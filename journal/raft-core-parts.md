# Payloads and parts of the Raft core

## Problem

`raft.Core` had 403 methods, each of which could change any field. `Message` had one set of fields for 18 types. `Nonce` was also a term gap, a transfer number and the kind of a report, and `RequestTerm` was also a time.

Random seeds cannot validate a restructuring, because most election rules affect only time. So the simulator's report now sums a hash of every encoded message and its send time.
Both steps kept that sum for seeds 1 to 300, for 100 seeds with adaptive promises, and for 100 with machine services: 13 million steps.

## Payloads

| Option | Result |
|---|---|
| All payloads inline | Not built. About 1,000 bytes to copy for each message |
| One interface value | Not built. The smallest, but each use needs a type assertion |
| One pointer for each payload | Chosen: 256 bytes. Reading another type's payload panics, where it used to return zero |

The outbox and the decoder reuse the payloads of appends, queries and their responses, and a test requires a heartbeat round without allocations. Votes, probes, pings and snapshot chunks allocate theirs. The effect on speed was not measured.
The wire format still shares fields between types, because 0.3.0 reads it. Only `message_codec.go` knows that.

## Parts

The parts follow from a listing of the fields and methods that each method used. Methods that needed only the log, the hard state, the promise and the peer table went to `localNode`.

| Type | Methods | Methods of its host interface |
|---|---|---|
| `Core` | 213 | |
| `localNode`, which `Core` and each part embed | 40 | |
| `leaderState` | 76 | 3 |
| `election` | 39 | 5 |
| `querier` | 24 | 5 |
| `restartGuard` | 22 | 10 |
| `outageDetector` | 17 | 3 |
| `deliveryLimiter` | 4 | 1 |

Packages, as in etcd/raft, would need an exported log and peer table, since every part reads both. A test in `test/architecture` keeps other code out of the parts' fields instead.
It exempts `leaderState`, whose fields the Core's reports, the transfer, the log clock and the delegation use. The start and end of a recovery stay in the Core, because they change the hard state, the grant and the election together.

## Tests of the rules

Afterwards, 17 election rules and 8 handover rules were disabled one at a time. A test of `raft` or of the simulator failed for 24.
Neither the tests of `raft`, the simulator's scripts nor its tests of stopped clocks noticed a node that campaigns with stopped clocks. `TestNodeWithStoppedClocksDoesNotCampaign` now does.
