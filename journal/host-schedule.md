# Loads, transfers and snapshots take turns on a host

## Problem

When [a zone returned](target-size.md), every node of a machine received a snapshot at once, each into a second copy. 265 transfers ran out of memory and began again, after random delays that doubled.
Loads had only a [stagger](restart-time.md#staggered-loads) by the size of their logs, which knew neither their real duration nor which of them a shard was waiting for.

## Who decides

| Option | Outcome |
|---|---|
| The supervisor or the machine service grants turns | Not built. Nodes must work without the service, and a paused arbiter would stop every recovery |
| File locks as semaphores | Not built. They have no priorities, and a paused holder keeps its lock |
| Reserved intervals, as in the stagger | Replaced. They need a rate, and say nothing about memory |
| **A table in shared memory, in which each node decides for itself** | A row expires after 3 s unless it is renewed. A node marks itself as running and then checks again, so two cannot both take the last turn |

Nodes that share no supervisor share no table. For them, and for memory that another program takes, a transfer is still abandoned at the critical level.

## Rules that we needed

- **The receiver takes its turn first.** The sender asks for its own only after the first acknowledgement, and until then sends one chunk at a time, slowly. Otherwise two hosts could each hold the turn that the other waits for.
- **A shard without a majority passes every count.** Behind two slow transfers it would break P5.
- **A transfer that cannot fit goes to the end of the line,** so that smaller ones pass it. One that only waits for others keeps its place, so it is not starved.
- **A paced snapshot holds a turn only while it is behind.** At peak a snapshot is spread over minutes, and a third of the nodes are writing one. Turns for whole snapshots would have been too few.
- **Work below 32 MiB is not scheduled.** The stagger had cost small restarts more than it gained.

The first chunk states the sender's memory and its number of current copies, in tagged fields. From a leader of 0.5.0, the follower assumes its own size.

## Dropping the first copy

| Option | Outcome |
|---|---|
| Discard the directory, and recover as an empty node | Not built, although the mechanism exists. The node would lose its vote, and a shard of three would need `recover` if its leader then failed |
| **Free only the memory** | The log and the snapshot stay, so the node votes and acknowledges as before |

Such a node reports the hash that it had, answers no read, takes no snapshot, and refuses an inventory or a fence. Without that last rule, `recover` could seed an epoch with an empty state.
If a new leader can continue its log, or it is elected, it exits and reloads. We preferred that to an exit at every interrupted transfer, which would remove a voter in the middle of an election.
The planted defect `dropped-state-used` applies entries to the empty state, and the simulator finds the wrong hash.

Our first version dropped a state needlessly: the previous transfer had released its turn, but its old copy was not yet freed. A transfer must now lack memory for a twentieth of the election timeout.

## Not done

- **Lower priority for the restoring threads.** Each batch waits for its slowest task, so a starved thread would delay the whole load, and the Go runtime stops all threads for a collection. The number of threads is limited instead.

[Followers now send snapshots](catch-up.md#sending-from-a-follower), and [a loading node answers the restart check](restart-time.md#a-majority-first), without which the order of loads gained little.

## An empty machine

Six nodes on an empty machine of three vCPUs took 55 s, in three waves of two transfers. Each stream had 35 to 55 MB/s, and a third of the CPUs was idle. A machine without a leader has no requests to protect, so it now receives two snapshots for each CPU, within its memory.

The chaos scenario `host-schedule` pauses and kills nodes during scheduled loads and transfers. Its first version stored its data with large writes, which are paced and took 90 s. The second used `SETRANGE`, whose log is so short that the emptied node caught up from the leader's memory, so it now restarts all nodes first.
