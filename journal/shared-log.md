# One log for each machine

## Problem

At peak, 320 logs sent 38,000 write requests a second to one disk, and a debit took 38 ms at p99. An I/O skeleton with one log for each machine took 4 to 5 ms.
A node must still own its directory, and work when the shared process does not.

## Design

| Question | Choice | Rejected, by reasoning |
|---|---|---|
| Format | The shared log is a `Store` whose entries are the nodes' records. It inherits torn-batch detection, stamps, recycling and a new directory ID after any loss | A ring of fixed files: a second implementation of all that |
| A node that is down | Its records go into the log's snapshot, which ends one compaction behind, so it omits those of running nodes | Keeping its segments: up to 64 times the space. Writing into its directory: a paused node holds the lock |
| Hard state | Always in the own log, so the crash release reads no shared file | In the shared log: every start would read it before the release |
| What is obsolete | A record with a new nonce replaces the node's earlier ones | A message for each checkpoint: one more write |
| Restart | The node reads the files without a lock, and believes damage that it finds three times in a row | Asking the writer, or taking its lock: it may be paused |
| Rolled-back log | The reliance names the node's previous record | Comparing the log's length: other nodes make it grow again while this one is down |
| Transport | One slot of 64 KiB for each node, since a node has one write in flight | A ring |

## Measurements

One 32-vCPU virtual machine, 64 x 5 at peak, 1 million keys, one run of 5 s each, steal 0.3. These had the earlier batch interval, or none:

| Variant | Debit p50, ms | Debit p99, ms | Cores: nodes + writers | Write requests/s |
|---|---|---|---|---|
| Separate logs | 14.8 | 37.9 | 17.3 | 38,100 |
| Shared log | 9.5 | 20.0 | 16.9 + 1.3 | 10,000 |
| No batch interval | 6.9 | 18.4 | 18.5 + 1.2 | 9,000 |
| And a leader is not woken until its commit needs its own sync | 7.5 | 21.5 | 18.9 + 1.2 | 8,800 |
| That, with AIO and the next write before the signals | 7.4 | 18.7 | 19.4 + 1.1 | 9,100 |
| That, with 0 instead of 15 us between syncs for each active node | 8.8 | 23.3 | 18.9 + 1.2 | 10,900 |
| That, with 30 us | 7.9 | 19.2 | 19.1 + 1.2 | 6,400 |

The commit "Write a machine's shared log in a service" holds these variants. Not waking the leader gained nothing, and would count its followers' round trip as its disk's latency.
AIO gained nothing either, and delays the exit of a killed process, which is how nodes notice it. So the writer blocks.

With the batch interval that follows the queueing delay, steal 0.1:

| Variant | Debit p50, ms | Debit p99, ms | Cores: nodes + writers | Write requests/s |
|---|---|---|---|---|
| Separate logs | 11.0 | 31.0 | 16.9 | 48,500 |
| Shared log (chosen) | 4.6 | 11.7 | 16.8 + 1.3 | 10,800 |
| No time between syncs | 4.7 | 13.4 | 17.5 + 1.4 | 16,800 |
| The writer at nice -15, with a short time slice | 5.3 | 14.0 | 16.9 + 1.6 | 11,300 |
| Ten times peak, separate logs | 17.9 | 47.6 | 18.0 | 34,200 |
| Ten times peak, shared log | 16.9 | 44.5 | 16.6 + 1.2 | 11,600 |

Three more runs of the shared log had a p99 of 11.4 to 14.2 ms at peak, and of 37 to 40 ms at ten times peak.
At peak a write holds 8 records, and takes 0.44 ms at the median and 1.5 ms at p99. At ten times peak most records still complete within 2 ms, but a leader makes only about 45 entries a second, and the generator has no idle CPU.
The gain has a cost after a crash: a restart of all nodes, killed under load, took 3.0 s instead of 2.0, because each reads the end of its shared log.

## Where a debit's tail goes

A later build, with client endpoints, recorded the times of every entry on every node for 3 s. The columns follow the replica that completed the majority, in ms. The slowest entries are those from p98 to p99.8 of the sum.

| Entries | Proposal to its write | Wait for the writer | Sync | Wake-up after it | Checkpoint | Acknowledgement to apply |
|---|---|---|---|---|---|---|
| Peak, all | 0.28 | 0.76 | 0.59 | 0.31 | 0.00 | 0.52 |
| Peak, slowest | 1.5 | 1.0 | 1.0 | 1.4 | 0.02 | 2.6 |
| Ten times peak, all | 2.5 | 0.7 | 0.9 | 1.8 | 0.2 | 2.2 |
| Ten times peak, slowest | 15.4 | 0.7 | 1.1 | 8.9 | 2.2 | 10.6 |

The shared log takes 2 ms even of the slowest entries. The rest is in the steps that wake a node, and a debit also waits for its batch.
Wrong guess: about as many writes were slow as were checkpoints, so those seemed to be the tail. Without any, the p99 was 10.5 ms instead of 10.9 at peak, and 71 instead of 60 at ten times peak. So a checkpoint still holds up the next write.
Limiting the batch interval to 2 ms gave 9.6 ms at peak, but overloaded the nodes at ten times peak, where 3% of the reads failed.

## A disk with a limit on operations

A volume capped at 3,000 operations a second completed about 145 synced writes at full speed, and then stalled until the next multiple of 100 ms, as Linux's `io.max` does. The default of about 100 syncs in that time leaves a third for the rest.
For lower limits the writer looks for stalls at equal distances, and then uses 80% of the rate that it had. With a quota of 40 writes in 100 ms emulated inside the writers, that took the debit p99 from 84 to 19 ms, and the median from 33 to 8.
Slowing down after any stall was rejected by reasoning: a bulk load would leave the log slow for long after it.

## What the tests found

The simulator flipped a bit in an entry that had been verified and was waiting behind a checkpoint. The node stored it, and had to recover. Such entries are now copied.
Each of five planted defects fails within 122 seeds.
