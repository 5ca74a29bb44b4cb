# Reconnect storms

## Problem

Every failover sends all of a shard's clients to one node. With TLS, 84f4b83 kept 1,024 unauthenticated connections and
evicted the oldest for each new one. Handshakes ran first in, first out, so the oldest was the one about to finish.
Its client reconnected at once and evicted the next.

Accepted sockets also had no keep-alive, so those of a vanished host stayed open. They now inherit a 60 s timeout from
the listener. The test drops the client's packets with a socket filter.

## Options

| Option | Result |
|---|---|
| Stop accepting when full | Not built. Idle connections would exclude everybody, and the kernel's queue knows no sources |
| A longer first-in, first-out queue | Not built. Its delay grows to the clients' timeout, and then every handshake is for a client that is about to leave |
| Queue without TLS state; sources alternate, newest first; no eviction for 1 s after the server's reply | Chosen. But only 583, 157 and 68 of 10,000 clients with a 400 ms timeout connected in 20 s |
| The same, and the listen backlog shrinks to 256 once it has been occupied for 100 ms | Chosen. All of those 10,000 connected, in 16.6 and 11.3 s |

I first blamed the 400 ms collapse on the generator's CPU. `ss -ltn` showed 4,096 connections in the listen queue, which at
12,000 accepts a second is the rejected first-in, first-out queue. The accepts of one iteration went from 16 to 4 in the same
change, and were not measured alone.

## Results

    go test ./test/security -v -run TestMeasureStorm -storm-clients 10000    # LEASEKV_TEST_BINARY selects the build

Loopback, 32 cores shared with other work at a load average of 70 to 320. Go clients with a timeout of 2 s retry after 10 ms.
The builds alternated for two rounds, and the new one ran a third.

| Case | 84f4b83: connected in 20 s | New: time for all | Attempts, new | PING p50, p99 in ms: 84f4b83 | New |
|---|---|---|---|---|---|
| 1,500 | 33, 4 | 1.3, 1.0, 0.9 s | 1,500 | 2.1-2.5, 20-25 | 0.3-0.6, 6-13 |
| Transfer with 2,000 | 9, 0 | 1.5, 1.8, 1.4 s | 2,000 | 1.9-2.1, 20-25 | 0.3-0.5, 7-12 |
| 10,000 | 49, 180 | 8.5, 10.8, 9.4 s | 27,000-34,000 | 2.2-2.3, 18-23 | 0.7-1.1, 19-33 |

Earlier runs of 10,000 took 12.5 and 15.2 s. A connection costs the node 0.7 to 1.1 ms of CPU at all three sizes.

## Open: the tail latency of established connections

Before a storm the p99 of PING was 0.5 to 3.6 ms, and on an idle node during the storm 2 to 5 ms, so the tail does rise.
`GOGC=off`, `GOMAXPROCS=4` and a loop that never parks changed nothing. In an execution trace, 230 of the loop's
271 intervals above 4 ms outside the poller were in the running state, which fits preemption by the overloaded host but does not prove it.
An idle host was not available.
