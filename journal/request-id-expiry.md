# Freeing request IDs

Three things kept expired request IDs in memory, so that a shard near its limit refused debits. No simulated ID expired within
its run, so no seed could see them. The figures are from one real node on a busy host.

| Case | 84f4b83 | Now |
|---|---|---|
| 64 MiB limit, 56 MiB of keys, about 2,400 debits/s, 1 min retention, 6 min, 2 runs | 43,900 and 35,800 refused | 0 refused; peak at 96.4% |
| 1 MiB limit, 600 debits/s, 1 min retention: end of the refusals that begin at 46 s | 106 s | 61 s |
| The same after one debit under 720 h | Not within 150 s | 61 s |

A first attempt at the first row, with 52 MiB of keys and 5,000 debits/s, had refusals on both builds (576,050 and 402,050). By
calculation its live data alone was about the limit, and its client sent bursts after each delay.

## Snapshots

| Option | Result |
|---|---|
| No pacing while a snapshot pins an expired ID | Rejected: IDs expire continuously, so no snapshot would be paced |
| Copy expired IDs first, among the keys | Built and dropped: `backup verify` of 84f4b83 rejects a key after an ID, so it needs a new backup format |
| **Sweep the index regardless, and let the snapshot keep only the blocks** | Chosen. The memory usage no longer depends on snapshots |

The retained blocks are real memory, and so are the copies of deleted values: one `DEL` of a few KiB made a paced snapshot hold nearly
the whole state. So a snapshot ignores its pace while it retains more than a sixteenth of the state.

## Ticks

A tick only at the limit would need the leader to know the limits of its followers. Instead it ticks whenever a cohort of IDs is due.
Each cohort was created by at least one entry, so such ticks are about as many as the writes at most.

## A shorter retention

One queue in order of expiry gave each ID the latest expiry time before it. That time is part of the state hash, so the rule cannot
change while a shard has an older member. Two new operation codes, sent from feature version 1, select the exact rule, and the old codes
keep their meaning on replay. A test compares their hash with that of 84f4b83.

The table has several queues. A table for each retention would be simpler, but an index never shrinks, so the old one would stay
at full size for 720 h. The queues share one index, and a snapshot merges them by expiry, which leaves its format unchanged.
`BenchmarkDebit`, alternating, at a load average of 180: 1,653, 1,587 and 1,552 ns before; 1,542, 1,671 and 1,659 ns after.
