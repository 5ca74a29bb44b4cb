# Checksums between nodes, and what a node does with corrupt data

Files had checksums, but peer frames and entries in memory had none. A loopback proxy between the three nodes of one
shard (`listen_host = "127.0.0.2"`, the proxy on 127.0.0.1, profile `fast`, a restart 0.1 s after each exit) showed the result:

| Fault | 84f4b83 | With the checks below |
|---|---|---|
| One bit of the value 100777, to one follower | After a transfer it serves 900777 | All serve 100777 |
| One bit of a key's size | The follower exits at every start (52 times) | No exit |
| One bit in 1% of the proxy's reads, 10 s of `bench` at 2,000 reads/s and 2,000 debits/s; 3 runs each, alternating, 48-66 flips a run | 1 run with 351 violations; 2 runs in which two nodes exit at every start | No violation, failure, exit or election |

A rolling upgrade of the two damaged clusters of the first rows repaired both without an operator.

## Frames

From protocol 3, the header and the payload each have a CRC-32C, and a mismatch closes the connection. With one checksum
at the end, a flipped size would make the receiver wait for up to 4 MiB of heartbeats. The hello must stay readable by
protocol 2, so its checksum is a trailing field. A marker precedes it: versions 3 and 2 differ in one bit, so the version
cannot decide whether to verify. A test flips every bit of a stream; 208 flips went undetected before.

## Entries and snapshots

A frame checksum starts anew at each hop, so an entry also has its own, from the leader's append onward. It is verified
when the entry is sent, received, stored, loaded and applied. One CRC takes 31-34 ns for 256 bytes and 0.77-0.79 us for 16 KiB.

The state hash is incremental, so a bit that flips in a stored value does not change it. Such a value went into the next
snapshot, which replaced the intact files and then failed its own hash at every start. The hash is now recomputed from
the chunks while they are written, off the event loop: 36-44 ms for a million keys, beside 20-22 ms to encode them.

## Response

| Option | Verdict |
|---|---|
| Rebuild inside the process | A second path through load, log and snapshots, in a process whose memory is suspect. Not built |
| Always recover from the peers | Gives up a vote and a good copy although the files are intact; fatal for a shard of one node. Not built |
| **Release, then exit. If the files may be wrong too, first record in the manifest from which index** | Chosen: the next start is the existing repair of a damaged directory |

An entry that does not decode invalidates the log only from its index. If every node has that entry, the shard stops
with all earlier data in place.

Records in memory have [their own checksums](bugs/memory-bit-flip-served.md). Consensus variables have none.
