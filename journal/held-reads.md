# What holding the reads of pending keys costs

## Problem

Through the endpoints, debits [raise the read p99](shared-memory-reads.md#measurements) from 0.44 to 2.4 ms at ten times peak. We suspected the rule that holds a read of a key from the announcement
of its commit until the apply, which takes three wake-ups of nodes. We also took that rule to be the reason why `local` must space its entries (`computeMinBatchInterval`).

## Upper bound

An unsafe build made `sharedread.Reader.IsKeyPending` return false, as the planted defect `shared-ignores-pending` does. No correct design can gain more.

`benchmarks/debits.py --rows peak,10x,6-cpus --keys 2000000 --seconds 5 --rounds 1 --flags="--warm-up 2s"`, on 32 otherwise idle vCPUs. The last row is `--rows 10x`, with `computeMinBatchInterval` returning 0.
Each figure is a p99 in ms, as the median and range of three alternating runs. Steal was at most 0.8 CPUs, except for 2.8 in the slowest run at peak with held reads.

| Load | Reads, held | Reads, not held | Target | Debits, held | Debits, not held |
|---|---|---|---|---|---|
| Peak | 1.34 (0.98-2.91) | 0.83 (0.77-1.63) | 1 | 10 (7.6-13) | 11 (7.9-13) |
| Ten times peak | 2.05 (1.62-2.91) | 1.66 (1.65-1.81) | 2 | 33 (31-35) | 33 (33-34) |
| Peak on 6 CPUs | 3.58 (3.17-4.93) | 2.72 (2.53-2.88) | 2 | 44 (40-51) | 45 (41-47) |
| Ten times peak without spacing | 9.09 (7.55-30) | 3.42 (3.26-13) | 2 | 35 (29-46) | 30 (28-54) |

Single runs of 4 s with 1 million keys on a noisier host gave read p99s of 2.03 against 2.02, 4.74 against 2.82, 16 against 7.7, and 7.68 against 4.48.

With spacing, the rule causes about a fifth to two fifths of the read p99 on the idle host, and the ranges overlap except on 6 CPUs. The spacing is needed even if no read is held: without it, the cluster uses
20.2 of its 24 CPUs instead of 14.5, and the read p99 doubles. The median debit then takes 6 ms instead of 14, but its p99 hardly changes. We infer that reads mostly wait for CPUs that the entries occupy; that wait was not traced.

## Not built: probes between endpoints

Followers can confirm an entry without the leader only if a majority has sent its `CommitAck` in a query or an answer, or has counted it in `confirmByReports`. Each node could publish the highest such index in its shared page, and a leader
also its confirmed index. After a read has arrived, the leader's endpoint would ask the others for theirs. If a majority, the leader included, has published no more than the leader's applied index, nobody has seen the new value, and the old one may be returned.
This argument was neither modelled nor simulated.

The read would still wait for two wake-ups of endpoints, and each probe would cost at least four messages. On 6 CPUs a read with one such wake-up takes 0.58 ms at the median, and the whole bound is 0.86 ms.
We expect too little gain for a further rule on which linearizability depends.
