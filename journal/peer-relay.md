# Peer messages for each node, or batches for each pair of machines

## Problem

TCP took 26% of the nodes' CPU time under debits ([debit-roofline.md](debit-roofline.md)). Each of a machine's 64 nodes sends its own packets, although all of them go to the same four machines.

## What was built

The commit "Add a relay that batches Raft messages for each pair of machines" holds it. A node pushes its messages into a ring in shared memory. One relay process on each machine sends them over one
connection to each other machine, and the relay there pushes them into the receiver's ring and wakes it with an eventfd. A peer that the relay has not delivered from for 300 ms also gets messages directly.
With `LEASEKV_PEER_RELAY=0s`, each iteration of a node that has sent something wakes its relay. With `250us`, the relay polls the rings at that period, so senders make no system call.

## Results

`benchmarks/debits.py --rows peak,6-cpus --keys 1000000 --seconds 5`, with the shared log and the endpoints but before their tuning. Three alternating runs on an otherwise idle host; p99 in ms.

| Peak on 24 CPUs | Read p99 | Debit p50 | Debit p99 | Cores | Steal, CPUs |
|---|---|---|---|---|---|
| Direct | 3.46, 1.18, 1.44 | 5.6, 3.0, 2.8 | 15, 8.0, 7.1 | 15.2, 17.5, 16.3 | 4.2, 0.3, 0.7 |
| Relay, woken | 4.03, 5.70, 3.10 | 7.4, 9.0, 6.2 | 24, 35, 19 | 16.9, 16.4, 16.7 | 0.7, 1.3, 0.5 |
| Relay, polling | 7.87, 5.12, 3.97 | 13, 8.5, 7.3 | 31, 22, 21 | 13.3, 15.3, 16.1 | 7.6, 2.8, 0.2 |

| Peak on 6 CPUs | Read p99 | Debit p99 |
|---|---|---|
| Direct | 96, 156, 16 | 152, 114, 67 |
| Relay, woken | 729, 4,522 with failed reads, 197 | 1,016, 5,702, 168 |
| Relay, polling | 1,589, 97, 16 | 573, 162, 65 |

## Decision

The relay is removed. It more than doubled a debit's latency, and saved no CPU that we could measure.

We had guessed that the packets were the cost. But the relay still wakes every receiver once for each message, and a wake-up costs far more than a packet. It adds two hops to each of the four messages on a debit's path,
and reads of hot keys wait for two of those messages.

Not tried: a relay that sends a follower's acknowledgement when the shared log has synced, or that confirms a commit for it. That would save wake-ups, but would put consensus state into a shared process.
We also did not measure the relay on a network whose packets cost more than loopback's.
