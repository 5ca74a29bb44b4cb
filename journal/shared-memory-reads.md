# Answering reads from the leaders' memory

## Problem

Peak reads alone took 5.7 of 6 CPUs, in 136,000 wake-ups a second. The lookups are a small part of that: 64 leaders each wake up for a few requests.

## Design

One endpoint for each machine answers reads from its leaders' memory. It decides nothing else: every other request goes to an ordinary session on the node.

| Question | Choice | Rejected, without being built |
|---|---|---|
| Torn reads | A sequence lock for each table. The endpoint runs the node's own lookup, and recovers from a failed bounds check | A second, defensive lookup. Locks for each key, which a split or a multi-key write defeats |
| A node that pauses while it publishes | Two copies of the lease, and a version that selects one | One sequence lock, which would block all reads |
| A dead node's lease | A robust futex, which the kernel clears before it frees the directory lock | The end of the socket, which a paused endpoint sees too late. A named file that the successor overwrites, which a wiped directory loses |
| Table memory | One sparse memory file, with a fixed offset for each region. Holes are punched to free it | Mapping all of it, which needs a terabyte of addresses for each table |
| Forwarding | Streams with flow control on one Unix socket for each node and loop | A socket for each client and node. A ring, which shows no exit |
| Slot maps | A local node renders them | A copy of the hints in the endpoint. Listing followers, whose maps would lead libraries back to the nodes |
| `SCAN` and `DBSIZE` | Refused | Joining the local shards. A leader that moves between two machines' scans would be missed silently |

A frame carries the time since which its sender may have stalled. Without it, a paused endpoint could deliver a pipelined write after the node had ended the refusal of its predecessor.
That does not cover a connection that another shard has paused, so the endpoint also continues each shard's refusal itself.
A node handles the close of a stream in frame order. At the end of the iteration, a held write that was answered `UNCERTAIN` could follow the client's next one.
Programs are compared by inode. Two development builds have the same version, and a hash would make every node read the whole file.

## Measurements

64 x 5 nodes, 1 million keys, `leasekv bench` on 8 other CPUs, alternating runs of 4 s on one cluster, steal below 0.35. Direct is `--bypass-endpoints`.

| Load | Read p99 direct, ms | Through endpoints | Cores of nodes, direct | Of nodes and endpoints |
|---|---|---|---|---|
| Peak, 24 CPUs | 1.89, 1.71 | 1.49, 1.65 | 18.7 | 11.2 + 5.0 |
| Ten times peak | 3.23, 2.85 | 2.62, 2.40 | 16.4 | 8.4 + 5.7 |
| The same without debits | | 0.44 | | 0.5 + 8.7 |
| Peak, 6 CPUs | 252 | 133 in the cluster's first run, then 4.8 | 5.2 | 3.1 + 1.7 |
| The same without debits, with a period of 600 µs | | 1.07 | | 0.3 + 1.8 |

So debits set the remaining p99. Reads of a key whose commit awaits its confirmation are [only a part of it](held-reads.md).

| Change | Its own effect | Kept |
|---|---|---|
| A fixed coalescing period of 400 µs at ten times peak | 0.8 cores less in the endpoints, p99 2.56 and 2.59 | No: the period follows CPU pressure |
| 200 µs at peak, on an earlier build | 1.2 cores less, p99 1.20 instead of 0.94 | No |
| One hash for prefetch and lookup, and CRC-16 by blocks of 8 bytes | 509 to 431 ns a key in `BenchmarkAppendGetReplies` | Yes |
| 32 reads for each clock reading instead of 16 | 431 to 354 ns. A single read takes 2 µs | Yes |
| A pending key is skipped, and no longer ends its batch | Not measured alone | Yes |

The first version refused a shard's reads once 1,024 of them waited. At ten times peak the hottest key reaches that within one commit. The client then left the endpoint for
a second, and the read p99 was 34 to 324 ms.

## Memory

With 20 million keys in one replica, nodes and endpoints together had 873 MiB of shared memory (`Pss_Shmem`), 46 bytes a key. The five endpoints had 53 MiB of their own and 3 MiB of page tables.
Restoring 1.56 million keys takes 198-203 ms into shared memory, against 180-193 ms, and freeing them 19-21 ms against 9-11. Huge pages stay off, as [for private memory](key-table.md).
A paused endpoint keeps the memory of a dead node allocated, but of only one process for each node.

## Checks

The simulator runs the endpoint in 40% of its seeds. It pauses the endpoint between the steps of a read, and the node right after a send. Seven planted defects were each found
within 2,100 seeds. A lease that is not loaded again after the clock is the hardest: the read stays linearizable, and only P3 fails. The memory order on arm64 is argued in `shm.Fence`, and was not run there.
