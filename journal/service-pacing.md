# Pacing the service only on scarce CPUs

## Problem

[The service](service-process.md) had a fixed tick of 200 us and 600 us between syncs. On 24 CPUs that missed the debit p99 of 5 ms, and on 8 CPUs it saved too little.

## Method

64 x 5 processes, 2 million keys, peak through the Go client, every answer checked. Each row is one run of 3 s, and compares only within its table.
A temporary patch timed the stages of each debit and changed the settings of a running cluster. CPU time and run-queue time are sums of `/proc/PID/task/*/schedstat`. Two of the first three hosts had a steal of 1 to 10 on 24 CPUs, and those runs are omitted.

| Stage at the leader's gateway, p50/p99 in us | 200 us and 600 us | No tick | No tick, no interval |
|---|---|---|---|
| To the service's loop | 121/304 | 38/152 | 34/136 |
| Append to commit | 1,218/3,069 | 861/3,866 | 767/1,722 |
| Of that, one sync | 483/1,218 | 384/1,218 | 384/861 |
| Confirmation | 483/683 | 171/384 | 152/304 |
| Waking the leader, its apply and its result | 242/609 | 171/483 | 152/431 |
| Back to the gateway's loop | 108/271 | 85/242 | 85/242 |
| **The client's debit, ms** | 2.5/5.8 | 1.8/6.3 | 1.6/4.5 |
| **Read p99, ms** | 1.17 | 0.97 | 0.90 |
| **Cores** | 10.2 to 10.9 | 11.8 | 11.6 |

The generator's lag was 0.17 ms and steal 0.1. A debit passes six iterations of services, and a read of a pending key three.

## On 8 CPUs

Steal was 0 and the lag below 0.2 ms. The first run after loading the keys is omitted: it had 10/34 ms on one host and 14/37 on the other.

| Service's tick, sync interval | Other change | Read p99 | Debit p99 | Cores |
|---|---|---|---|---|
| 0, 0 | | 4.6 | 19 | 7.1 |
| 200, 600 | | 4.9; 13 | 18; 35 | 7.3 |
| 200, 600 | One entry in flight | 4.2 | 20 | 7.1 |
| 500, 1,000 | The same | 3.6 | 17 | 6.8 |
| 500, 1,000 | And a tick of 400 us in the gateways' loops | 2.7 | 14 | 6.4 |
| 500, 1,000 | And a checkpoint every 9 s instead of every second | 2.6 | 13 | 6.5 |
| 800, 1,500 | One entry, and 400 us | 2.7 | 15 | 5.9 |

On another host, with 600, 1,200 and 400 us:

| One change | Read p99 | Debit p99 |
|---|---|---|
| None | 4.5 | 22 |
| One entry in flight (chosen) | 3.5 | 16 |
| Followers in `SCHED_BATCH` | 8.8 | 22 |
| Slices of 200 us for gateways and 400 us for leaders | 4.5 | 17 |
| Both | 8.2 | 29 |
| Both, and followers at nice 19 | 4.3 | 20 |
| Both slices, and followers in `SCHED_IDLE` | 6.4 | 22, and 754 in the next run |
| All nodes at nice 5 | 4.1 | 16 |
| Only two CPUs for followers (on the first host, against 3.6 and 17) | 3.2 | 21 |

No scheduling policy gained more than equal runs differ by.

## Choice

The delay follows the busy fraction of the process's CPUs: none up to 70%, and the longest from 85%. Idle CPUs thus buy latency, for about one more core at peak, and busy ones get the batching.
The first version parsed `/proc/stat` with procfs, whose 500 objects for each reading failed the gateway's test of allocations.
On 24 CPUs, authorizations and ten times peak reach 77% and are paced, although five CPUs are idle. Thresholds that grow with the square root of the CPU count would avoid that. Five pairs of runs with and without pacing had unequal steal and disagreed, so we kept the fractions.

A fixed setting cannot serve both tables. The loop's own run-queue time was rejected without being built, because steal raised it too, and a tick does not help against steal.
