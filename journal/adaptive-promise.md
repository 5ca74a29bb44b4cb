# A promise that follows the round trip

## Problem

With a fixed promise of 10 s, a lost machine fails about 40,000 debits at peak. The fixed 1 s profile avoided that, but its lease of 900 ms is shorter
than a round trip between two nodes that lag by 300 ms, so lease reads stopped, and it tolerated a clock freeze of only 50 ms.

Followers cannot tell a dead leader from a frozen one that is cut off. So the write gap always exceeds the tolerated freeze, and no timing gives both
a gap below 2 s and safety under a freeze of 2 s for a client without a timer. The default therefore stays, and `fast` implies `client-lease`.

## Design

The [rules](../docs/internals/leases.md#adaptive-promises) are in the manual. `spec/adaptive.pml` and the simulator each detect the omission of any one:

| Unsafe variant | What goes wrong | First seed, counted from 10^12 |
|---|---|---|
| Any lease covers any read | A long window, or a read without one, outlives short promises | 3 |
| A delayed append may shorten the promise | It cancels a later, longer one | 105 |
| The nonce is not checked | The same, after a restart has forgotten the rounds | 28 |
| Each round keeps its own duration | The leader loses the answers to a short request, and keeps its long lease | 23 |
| Nodes store the requested duration | A restart or a rollback assumes too short a promise | 28 |

An append keeps the longest duration in its old field, and states the current one in a tagged field. A receiver that ignores the tag is therefore safe.
Without `min_election_timeout`, this change left the message fingerprints of the 12 compared seeds unchanged.

## Choosing the duration

Simulated write gaps after a power loss of the leader, worst of 12 seeds:

| Estimate of the round trip | After one pause of 500 ms | Otherwise |
|---|---|---|
| The highest that two consecutive samples reached, each counted from the time at which the heartbeat was due | 4.6 s, because one pause prolonged two samples | 1.05 s |
| **The same, counted from the send, with the leader's lateness as a series of its own** | 1.06 s | 1.05 s |

A plain maximum was not built: one delay of 200 ms would put the next failover past a deadline of 2 s. An unfinished round trip is no sample, or a leader
that hears nobody would lengthen the promises that it should release.

The first version derived the sample period from the timing in force. A new shard has long promises until its feature version rises, so its first period took 20 s,
and a slow first election kept the gap at 2.3 s for that long.

A client that always stated the reported window would get quorum reads whenever the duration fell. It states the shortest window unless its probe is too old.

## What it costs

- A restarted node assumes 10 s, and its restart check waits as long for an absent peer. So a majority that is completed by restarts needs the default's time, where the fixed profile
  needed 2 s. Storing the short duration would avoid that, and is one of the unsafe variants. The fixed timing remains as `fixed-1s`, which most tests use.
- A leader that freezes for more than 0.7 of the promise can answer timed reads that began before a successor's first write. They are linearizable, but overlap its lease in the nodes' records. The client discards them.
- A pause of 1 s causes an election.

The first Spin model, with four rounds, two restarts and a free choice of the disk image, did not finish in 150 s. Three rounds, one restart and the oldest image take 816,462 states.

## The onset of lag

When all nodes began to lag by 300 ms, lease reads stopped for 3 to 6 s. The node accounts for only 1.5 s: its lease of 294 ms ends within the first iteration, two late heartbeats
raise the request, and their round trip takes four iterations. The rest was the client. One shard at its peak load with 16 clients, 13 s of lag, worst of two or three trials on three shared CPUs:

| Change, added to those above | Reads over 2 s, of about 100,000 | The leader's quorum reads |
|---|---|---|
| None | 9,864 | 28% |
| The request rises one iteration sooner; the client takes a longer window from any report, and avoids one that its replies would miss | 3,131 | 18% |
| Markers enclose quorum replies, which are no longer repeated; reads do not move to followers that lag as much | 736 | 21% |
| **A client with slow probes states a longer window before the node offers it** | 1,370 | 2.3% |
| The default timing, before and after the change for followers | 1,398 and 0 | 0.1% |

The last step works because a report waits behind the quorum reads that it would end, and any window is safe to state. It was measured with windows of 2, 4 and 8 times the shortest.
Replies still missed their windows, so only the longest was kept; 64 shards then had 1.8% quorum reads. Announcing the window earlier from the node had gained nothing.

At first, only heartbeats of the timer were sampled. Quorum reads preempt that timer, so the promises stayed long after the lag, which `f1-lag-ended` found.

Raising the request at the first late heartbeat would save another 300 ms. It was not built: a leader that fails just after one delay would hold promises of 10 s.

After a cut under that lag, a successor took 13.8 s, against 13.5 s by default (one trial each, before these changes). Both then have promises of 10 s.

## Restarts, reconsidered

A restarted majority already writes within 2 s if all nodes run and the last leader can release. The two remaining cases have no safe shortcut:

| Option | Why not |
|---|---|
| Store the duration, and sync before a longer promise | A rollback forgets it. The sync also adds iterations to the onset of lag |
| Count the assumed promise from the boot | It needs proof that no process ran in this boot. A rollback restores an old boot ID, and a new container loses `/dev/shm` |
| End the restart check once a majority of the others has answered | Two nodes that were rolled back to before a term, and its absent leader, are the majority behind a lease of which nobody else knows |
