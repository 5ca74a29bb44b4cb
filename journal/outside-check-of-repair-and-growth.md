# An outside check of repair and growth

The subjects were sealed request IDs, self-healing, low memory and slot moves, and above all their combinations.

## Method

The recorder of [the previous check](outside-check-of-0.6.0.md) repeats only recent requests, so it got a second load, the *ledger*. Each of 768 cards has one sequential writer that resends a request until it is answered, so every reply has exactly one correct value.
A fifth of the requests repeat a uniformly chosen earlier one. Another quarter capture, void or look up a payment of any age. A third of the writers use the Go client, and the others pipeline through gateways, in TLS runs as a user with rules.
`memory_limit_mib` was 4 to 32, so that a shard had up to 40 files. At the end, 30% of all requests were repeated, and every balance was read. Some runs repeated 15% in three restored clusters, from a backup, an archived time and `latest`, or 30% after a `recover` from the one intact node.
As a control, some repeats got a new request ID, and the check reported those cards.

| Subject | Faults |
|---|---|
| Directories | Emptied; rolled back, with and without `mark-restored`; kills during the catch-up. The node was then made the leader |
| Files of request IDs | Deleted, truncated, one bit flipped, or replaced by an older file, on stopped and on running nodes; also during resizes and repairs |
| Power | All machines or a majority, on ext4 with a volatile cache; also during the next start |
| Self-healing, after 30 s | Two machines killed for good, one during a growth and one during a shrink; a machine that returns; a machine with 100 MiB available |
| No repair expected | A dead zone, an isolated zone and a cut between two zones, for 50 s each; reboots of 18 s; all machines down for 45 s |
| Others | Kills, pauses and partitions during resizes, `rebalance` and an isolated slot; a rolling upgrade from 0.5.0 |

| Commits | Ledger runs | Requests | Checked again | Faults of disks | Machines lost | Restores | Runs of the first load | Its requests |
|---|---|---|---|---|---|---|---|---|
| f22af94a to c2808fe3 | 10 | 11.2 million | 5.7 million | 41 | 6 | 15 | 4 | 1.6 million |
| 8131d983, after the fixes | 6 | 4.7 million | 2.4 million | 27 | 2 | 6 | 2 | 0.7 million |

The ledger ran at 1,200 to 12,000 requests a second, on 2 to 5 shards and 5 to 9 machines. They shared one host of 32 CPUs with other work, at a load average of 78 to 535, so the times below are no measurements of speed.

Not covered: the peak load, files of the production size, the expiry of sealed IDs, and damage to a majority's files at once. Injected partitions spare the configuration group and the admin ports, so the healer's own partition was not tested. Low memory was a substituted `/proc/meminfo`. The first load sealed few IDs or none.

## Findings

No run showed a wrong answer, a lost write or a needless repair. Each lost machine was replaced 35 to 39 s after its death, and each resize beside it ended by itself. No round of requests took over 0.1 s while a machine ran out of memory and was replaced.

| Finding | State |
|---|---|
| [A damaged page found during the start ended the supervisor](bugs/damaged-page-stops-machine.md) | Fixed |
| [A new leader behind a cut link got its detour after 5 s](bugs/new-leader-gets-late-detour.md) | Fixed |
| A handover chose a node that had synced the log after a catch-up, but had 7,800 entries to apply. The shard had no lease for over 3 s | Fixed in c287aefa. The longest round beside damage and resizes fell from 4.0 to 1.1 s, on a less busy host |
| A shrink made a node of a dead machine the preferred leader | Open. Another node leads until the repair |
| After `fault isolate --clients` of 4 s, the waiting requests ended after 6.8 s, while new ones were served at once | Not investigated. That fault drops packets, and the time fits TCP's retransmission delays |

Of 284 scripts for earlier bugs, 275 passed at 3ce33865. One found the late detour. Two passed once adapted: the repair script has moved from the manual to a file, and captures no longer fill a shard, because they are sealed. Three show documented limits, and three could not be set up, all as before.

## Changed tests

Every test that lost or changed a check between f504653f and 40245331 was compared with its earlier version. Most follow a changed interface or a removed mode, and are as strict. These are not:

| Test | Change | Judgement |
|---|---|---|
| `TestTargetWithoutMemoryIsRefusedBeforeAndDuringAMove` | It read the error from the document, and no longer from a command | Restored, with `plan wait` |
| The queue model of `writepolicy` | A payment is late from up to 25 ms instead of 10 ms, if payments are rare | Weaker, with the policy. Equal at peak |
| The simulator of moves | After the faults, no snapshot replaces an exporting follower | Weaker, because that now cancels the move. It still happens during the faults |
| The simulator's check of the retention | It skips IDs that only a page of a file could show | Weaker only for sealed IDs |
| The gateway's balancer | No bound on the number of moved connections | A new test requires that equally loaded workers exchange none |
| Known issues | Four attempts to see a bug; a missed `fast_profile_election_under_lag` is skipped | Sound, but nothing reports a fix of that one |
| Chaos `resize`, `resize-faults` | `IgnoresUsage` | As strict, since it keeps the former placement. Chaos does not run the default planner; the cluster simulator and this check do |

One new test depends on the wall clock: `TestDebitPassesThreeIterationsOfLaggingNodes` needs one debit below 1.2 s, and repeats until it has one. It passed 6 of 6 runs at a load average of 300 to 530.
