# Read links

## Problem

At peak the read p99 was 0.72 ms at the nodes, but 23 to 101 ms through the gateways, which took 8.5 cores, 78% of that in the kernel. Each of 20 loops talked to each of 64 leaders, so few sends carried two requests.
[Shared memory](shared-memory-reads.md) helped only the fifth of the reads whose leader was local. [Shared reads](../docs/internals/shared-reads.md) describes the result.

## Design

| Option | Verdict |
|---|---|
| Tunnel each router connection through the leader's gateway, writes too | Not built. A debit would take four more system calls, and at 390 a second for each shard they share none. A killed gateway would also leave other machines' writes `UNCERTAIN` |
| The receiving gateway forwards what it cannot answer | Not built. It would need the sender's lease, deadline and order, and the sender needs a fallback anyway |
| A stateless shortcut for reads, in front of the router | Chosen. Every failure has one remedy: the router gets the read |

A channel belongs to a direct connection, and names the node's process by a random token. Identity, restores and the rule for readers on the leader's kernel therefore need no second implementation, and the lease timer has the same argument as on that connection.
Sharing one timer between the two was rejected: a delayed report of an earlier term could confirm a probe that a follower had answered.

About 5% of the reads meet the lock or a pending key, so they set the p99. Forwarding them would add a round trip and wake the leader. They wait in the gateway instead, for the commit index that they first saw, so a key that is always pending is read too.

## Measurements

64 x 5 nodes on 32 virtual CPUs, 2 million keys, runs of 3 s. *Routed* is the generator with the Go client's routing, and *plain* sends any key to any gateway, on 40 read connections.
Unless stated, writes took the path without the machine service's log, steal was at most 0.3 CPUs and the generator's lag at most 0.3 ms. Most cells are single runs. The one series of three alternating runs had a steal of 5 to 19 CPUs ([results](earlier-figures.md#gateway)).

| Change | Read p99, ms | Gateway cores |
|---|---|---|
| Reads at the nodes, which take 19.5 cores | 1.23 | 0.3 |
| Links, routed, 4 loops each; the nodes take 8.4 | 0.79 | 5.6 |
| Links, plain, 4 loops each | 4.5 | 9.4 |
| One loop instead of four: routed; plain | 0.94; 3.1 | 3.0; 4.7 |
| No tick instead of 200 µs: routed; plain | 1.02; 3.4 | 3.8; 5.8 |
| A tick of 300 µs: routed; plain | 1.06; 6.1 | 2.6; 4.0 |
| Pinned loops: plain; plain without writes | From 4.0 to 2.3; from 2.9-3.1 to 1.4-1.6 | 0.2 to 0.3 more |
| A scheduler slice of 100 µs instead of pinning: plain without writes | 2.1. Not kept | |
| Writing links between the stages of an iteration: plain; without writes | From 2.8 to 2.3; no change | The same |
| 256 instead of 64 connections on a loop: 2,000 unpipelined, no writes (steal 0.4 to 2, lag above 1 ms) | From 3.4-3.8 to 3.6 | From 14.0 to 9.9 |
| TLS: routed; plain | 1.10; 3.4 | 4.3; 5.3 |
| With the service's log: routed; plain | 1.23; 3.8 | 6.7; 8.0, with the log |
| The same, with no node on the first loops' CPUs: routed | 1.38. Not kept | |

**Loops follow the load.** One loop saves 2.6 to 4.7 cores at peak, but is saturated at ten times peak, and no count of connections predicts that. So connections move between loops. Ten times the reads, without writes, then had a p99 of 1.2 ms on 8.8 cores, with a steal of 1.1.

**Wrong guess: a short wait before falling back is harmless.** At ten times peak, applies took over 10 ms, so the reads of hot keys went to their leaders. So did all reads of a shard once 4,096 had passed a held one.
The leaders then slowed further, and 0.5 and 1.4 million reads failed in two runs, with a steal of 1.7 and 3.5. A router now leaves only a gateway that is silent or very late, and only the first held read of a slot is retried. The p99 was then 9.7 ms twice, without failures, against 1.7 s at the nodes.

## What limits it

**Plain clients: system calls.** An iteration makes about 24 sends and as many reads, for 35 requests: 8 clients, 8 links and the debits. In a profile, 70% of a gateway's time was in system calls, 47% in `sendto`, which on loopback includes the receiver's TCP, and 18% in `recvfrom`. Lookups took 7%.
The entries to the kernel took at most 3%, so io_uring was not tried. One connection for both directions between two gateways would save a sixth of the calls.

**The tail: pending keys.** From the announcement of a commit until its confirmation, neither value of a key is safe, because followers serve reads too. The read p99 therefore contains one round trip between the services and the leader's apply, and follows the write path when that saturates.
A plain client's replies keep their order, so nearly all of its reads can wait behind such a key.

## Checks

- On 6 x 3 nodes of a saturated host, the longest read was 35 and 43 ms while the leader's gateway was paused, for the Go client and at another gateway. When it was killed, they were 8 and 53 ms. None failed.
  At peak with the service's log, a pause gave 110 ms, presumably because pending keys wait for the 100 ms after which nodes leave a silent service.
- The simulator runs the real queue with held reads, and a reader that times the lease on the slowest allowed clock. Two more planted defects, which ignore the read mode and the window, fail at the seeds 86 and 2. 3,000 seeds had no violation of a read.
- The simulation of a slot's order has 200 more seeds with a link that declines and fails. A mutant that does not tell the link from a node's connection fails it.
- `test/gateway/read_links_test.go` slows an isolated leader's clock twentyfold. Its own gateway then serves a stale value, which the serving intervals show, while the Go client and another gateway read the new one.
- 24 chaos scenarios ran with `--gateways` on 2 x 5 nodes, 11 of them with TLS, the `fast` profile and the Go client. None violated P1 to P8.
