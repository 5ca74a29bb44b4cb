# Detours around a cut link

## Problem

With the link between two of three zones down, every leader kept its majority, so none moved. A gateway failed 38% of its payments for as long as that lasted, and passed its health check.
`leasekv fault cut` spared the gateways' connections, so no test showed it.

## Design

| Option | Verdict, by reasoning |
|---|---|
| Fail the health check | Both zones' gateways would fail it, and one beside an application has no balancer |
| Move the leaders to the zone that reaches both | One zone would carry all load, and a leader does not know which clients it has lost |
| Forward each request to another gateway, as its client | It needs a second implementation of order, deadlines, users and rules across that hop, and the client-timed lease would be the other gateway's |
| Forward the frames of links | Plain writes, transactions and scripts take no link |
| Tunnel whole connections through another machine's gateway | Chosen. Routers are unchanged, and TLS, identity and leases stay end to end |

- **A new dial decides,** not the silence itself. A kernel answers a dial for a paused, overloaded or dead process, so those cause no detour and close no connection.
  The router's own second connection would come only after 5 s for writes.
- **Relays are the gateways that have links, and then the machines of the shard's other members.** A leader with a majority is reachable from some of those.
- **A dead machine has no relay.** The addresses of one host share their searches, which back off to 8 s, so a failover starts few handshakes.
- **Tunnels run on goroutines,** because a connection of the event loop has one layer of TLS, and a tunnel needs two. Links take the detour too, so its traffic stays batched.

## Measurements

Two of five machines were cut from two others, with TLS, under the load of pipelining plain clients. On 10 x 5 nodes at 10,000 reads a second, no request failed, and the slowest debit took 0.8 s.

**Wrong guess: a tunnel can have a connection of its own.** On 64 x 5 nodes at peak, 31 to 42% of the debits of 5 s around the cut missed 2 s, in three runs. So did 1 to 9% around the return.
Each tunnel cost the only relay a TLS handshake, and so did each test of a relay. Tunnels timed out, and were searched for again. Once all were open, two of the runs had a read p99 of 15 ms.
All tunnels to a relay are now streams of one HTTP/2 connection, and addresses return one at a time. The host withheld CPUs in all three runs of that version, each of about 30 s:

| Steal, in CPUs | Around the cut: failed debits, and the slowest | Read and debit p99 during it, ms | Around the return: failed debits, and the slowest |
|---|---|---|---|
| 1.5 | 7%, 3.3 s | 11, 22 | None, 0.5 s |
| 7 | None, 2.2 s | 17, 33 | None, 0.3 s |
| 12; requests already failed before the cut | 24%, 5.4 s | 3,310, 3,605 | None, 2.5 s |

At peak, the first seconds of a cut therefore still missed 2 s. The four gateways took 2 to 3 s to move 240 to 300 addresses, of which about 110 are leaders and links.
By reading, every loop repeats its handshakes with each of them, while the far leaders' reads load the replicas. Machines on one loopback address also share no search.

### Keeping the links

**Wrong guess: finding the detours takes those seconds.** All leaders had one after 0.5 s, and the latency kept rising for three more.
By reading, a link through the loaded relay missed its 20 ms, and so did the probes that would have restored it. Requests then went to the nodes through the same relay, unbatched, or to replicas. Write channels backed off for seconds.

A router whose leader has a detour now checks every 150 ms, gives its write channel 600 ms, and forgets the failures of the former path. 64 x 5 nodes at peak, with TLS, on 24 CPUs:

| Build | Steal | Slowest debit of each run, s |
|---|---|---|
| Before | 1.4, 0.6 | 1.5, 3.6 |
| Followers get a detour only after 2 s | 0.2, 0, 7.1, 5.5 | 2.8, 3.2, 5.2, 1.6 |
| After 5 s, and the longer intervals | 6.2, 5.8 | **1.44, 1.45**; no request failed, and the debit p99 was below 0.1 s from the third second |

Two runs do not exclude the collapse, which two of six earlier runs also escaped. The last two changes were not measured apart. Reads leave a failed leader behind a cut after 450 ms instead of 30.

### The Go client

It shares `detour.RouterPaths` with the gateway. Sending its payments to a gateway as a plain client would have left its other writes failing, and needed a second order of writes. Its user must be allowed `CLIENT TUNNEL`, so one with rules takes no detour. It was not measured under load. With 2,000 clients and a paused leader, 1.03% of the debits failed 10 s later in one run on a busy host, so checks that reach their address now back off. None failed in the next run, at the same load average.

In one of 1,000 simulated clusters, a gateway found no relay for 20 s. By reading, the only possible one had been down when the gateway started, and the slot map of its cut-off node kept omitting it. A search that follows a failed one now also tries the seeds.

Plain writes in flight at the cut end `UNCERTAIN`, and so do those in a tunnel whose relay restarts.
