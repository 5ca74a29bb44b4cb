# The read gap after a machine is killed

## Problem

On one host with 64 x 5 nodes at peak, a killed machine gave read gaps of 111 (155) ms, and a paused one 39. We had expected the opposite, because a reset needs no timeout.

## Causes

We traced the router's events around the longest gaps, and profiled all processes around a kill.

- The reset came about 100 ms after the signal, because a process frees its memory before its sockets close. Until then a kill looks like a pause.
- Freeing that memory took 370 ms of CPU time. Four fifths of the killed nodes are followers, which share 8 CPUs with those that must now answer.
- About 400 links redialed their closed ports with a delay that started at 10 ms, and the hints of 13 substitutes woke every node. After a pause, nothing redials and the hints come 500 ms later.
- A majority query therefore took 20 to 60 ms, and the reads waited for two in sequence: the probe's and their own.
- The measurement created 64 hold files from the load's process, which spread the kills over 100 ms.

## Changes

| Change | Gain by itself |
|---|---|
| The reads of a leader that answers nothing follow the replica's probe without waiting for it | One round trip of five, on the simulated clock. Doing so again after a refusal used up the budget for copies, and gave 181 ms |
| A refused dial is repeated only after the longest delay, because a restarted node dials by itself | Not measured |
| On a host with many nodes, a substitute's hint waits 250 ms | Not measured. Clients that only follow the slot map wait that much longer there |
| The hold files are created before the trial | Not measured |
| Rejected: `SCHED_IDLE` for the processes before their kill | None in one trial: 290 ms against 276 and 145 |

## Result

`leasekv chaos availability --shards 64` on an otherwise idle host; the longest gap of each trial, in ms. No read failed. The later build also has machine endpoints and other changes.

| Event | Before | After |
|---|---|---|
| `machine-killed` | 155, 226 (2 million keys) | 78, 71 |
| `machine-killed` with `fast` | 276, 145 | 76, 127 |
| `two-machines-killed` | 329 (2 million keys) | With `fast`: 607, 306 |

## Open

Two killed machines still miss 100 ms. Single queries then took up to 319 ms while the 128 processes exited, which lasted 0.7 to 1.1 s; two machines that were cut off gave 81 ms.
That suggests the shared CPUs as the cause, which a run on separate machines would show.

While followers answer, the read p99 is 3 to 10 ms, so the p99 of the minute was 3.9 ms against a target of 2.
