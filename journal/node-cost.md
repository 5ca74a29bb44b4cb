# The cost of a node

## Problem

256 shards on one host had a read p99 of 12 to 26 ms in 0.4.0, and we blamed the wake-ups of 1,280 processes. Before this work, the same load had a read p99 of 88 to 195 ms and a median debit of 0.5 to 0.9 s.

## Wrong guess: the nodes' own wake-ups

The cause was [a limit of epoll](bugs/service-refused-the-101st-node.md), which kept all but 100 nodes of each machine from its service. Their reconnections also [crashed the gateways](bugs/gateway-used-an-unmapped-table.md).
We had profiled 16 shards first, where neither shows. That profile is flat: 39% in `Replica.Process`, 21% in Go's scheduler, 6% in its monitor thread, and 5% each in sending and receiving.

## What wakes an idle node

A follower needs four wake-ups a second, for heartbeats. `strace` showed the others.

| Source | Change |
|---|---|
| Each connection ticked, to send or await an ack | Input restarts the timer, so a connection with heartbeats never ticks. A silent peer is still found after six intervals |
| Each connection left and entered its idle state every second, with three ordinary system calls | Output postpones the check, and the calls are raw, so they leave the monitor thread asleep |
| Acks and idle checks between followers | `Timer.ResetWithin` runs them in the iteration of a heartbeat |
| The checks of the files, the certificates and the disk each woke three threads, about nine times in all | The last two start together with the first |
| Heartbeats | Unchanged, because they bound how soon a dead leader is left |

Rejected by reasoning: a larger timer slack for the monitor thread, which only a privileged process can set for another thread; and checking files on the event loop, which must never wait for a disk.

## Measurements

256 x 5 nodes ran on 24 of 32 vCPUs, with the default profile and no TLS. CPU time and wake-ups are sums of `/proc/PID/task/*/schedstat` over 4 s. The first row had another host. The four changes were not timed separately.

| Build | Idle node: wake-ups/s, ms of CPU/s | Idle gateway: cores | Node at peak: wake-ups/s, ms/s | Read p99 at peak, ms (steal) | Debit p99, ms |
|---|---|---|---|---|---|
| Before | 59, 4.0 | 0.34 | 291, 17 | 195 (0.3), 88 (1.7) | 983, 1,802 |
| The service for all nodes | 27, 1.6 | 0.10 | 84, 5.7 | 1.8 (0.6), 1.3 (0.3), 4.5 (0.2)* | 7.1, 6.1, 13* |
| And shared wake-ups | 18, 1.3 | 0.11 | 86, 6.8 | 2.0 (0.9), 2.1 (1.2), 1,524 (1.0)* | 9.6, 18, 1,868* |

\* Without a warm-up. The others had 4 s of it, after a rest. The generator's lag was 0.4 to 1.1 ms in the last two rows.

So shared wake-ups save a fifth of an idle node, and nothing that we could measure at peak. A node keeps its 11 threads, 41 descriptors and 10 MiB.

## What stands in the way

**A jump from idle to peak, or a bulk load, overloads 256 shards for seconds.** Nodes whose service has not synced within 100 ms use their own logs and sockets, and the nine CPUs of the 1,024 followers are then never idle.
The first second of a load had a read p99 of 32 to 655 ms, and up to three more followed. Directly after storing 2 million keys, runs had 3,342 and 422 ms with the second build, and 40 and 1.3 ms with the third.
Letting all nodes use all CPUs was no better: 3.8 and 16 ms, with 1,300 and 2,600 such fallbacks.
