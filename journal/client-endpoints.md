# Client: reading through the machines' endpoints

## Problem

At peak, one Go client wrote to and read from 64 connections, nearly one system call and wake-up for each read. Its read p99 was about 2 ms.

## Options

| Option | Verdict |
|---|---|
| Framed streams on one connection, each acting as a connection to one node | Its codec is in "Add the encodings of deferred replies and streams". Dropped: stock clients need routing by key anyway |
| **Routing by key, with [deferred replies](deferred-replies.md)** | Chosen. A shard's `Connection` gets a socket that shares a `Link`, so hedging and the client-timed lease are unchanged |
| Failure handling through the endpoint | Not built. Any fault moves the shard to a direct connection, which shows whether the node or the endpoint failed |
| Writes through the endpoint | Not built or measured. The node must wake for them either way, and a lost endpoint would leave plain writes with an unknown outcome |

## Results

64 x 5, 1 million keys, runs of 4 s, generator on 8 CPUs, at most 0.2 CPUs of steal. Read p99 in ms; each figure is one run.

| Load | 84f4b83 | To the nodes | Through endpoints |
|---|---|---|---|
| Peak, `--driver client` | 1.73 | 2.08, with 18.8 server cores | 0.99, 1.36, 1.12, with 13.2 |
| Ten times peak, after fix 1 below | 1.31 | 9.3, 14 | 614 on a new cluster, 42, 30, 91 |
| After fixes 2 and 3 | 2.05 | 14, 10 | 213 on a new cluster, 13 |
| After later changes to the nodes' waits and batch interval | | 3.20, with 17.5 cores | 2.98 after 5 s of warm-up, 2.59, with 15.5 |

In a profile of the Go client at peak, the kernel's wake-ups and task switches took 27%, and no function of ours more than 3%.

The fixes were found by reading the code and the retry counts, and were not timed one by one:

1. The endpoint refused a shard's 1,025th waiting read, a few milliseconds of the hottest shard. The client left for a second, returned with 25 ms of quorum reads, and was refused again.
   The limit now exceeds the client's window, and a new connection inherits the lease round that the last one awaited.
2. Deferred replies were searched from the oldest. Behind one slow read, each reply scanned up to 4,096 entries; one run had a generator lag of 86 ms.
3. A slow node counted as a stalled endpoint. A placeholder now shows that the endpoint runs.

## Still open

The first seconds of ten times peak on a new cluster were slow. We have not traced why, and the last row's warm-up excludes them.
