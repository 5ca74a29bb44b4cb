# Distinct expiry times

## Problem

`DBSIZE` and the state hash are exact as soon as log time passes, because a B-tree held the totals of each expiry millisecond. With random TTLs that
is a node for each key: 5 million keys took 521 MiB and 16.7 s to restart, against 216 MiB and 2.9 s without TTLs.

## Options

Only the last was built.

| Option | Objection |
|---|---|
| Round distant times | Changes `PTTL` and the state hash, which older members share |
| A timing wheel of totals | 16 to 20 bytes a key, and each overwrite adds a cancellation |
| Find the due records when time passes | A million keys with one expiry time stall reads |
| **Keep the tree for the next two minutes only** | Background work: a scan of 32 cells for each key, at worst |

Each block of 32 cells has a lower bound of its unscheduled expiry times, in a tree of minimums. That bound also says which records of the block are
in the B-tree, so a record needs no flag. Maintenance schedules 8 blocks a step. If it is two minutes behind, advancing the time does the rest, which is slow but exact.

## Result

`BenchmarkRandomTTLs` restores 5 million keys. One run each, on a busy host:

| TTLs | Resident MiB | Restore, s |
|---|---|---|
| None | 217 | 1.08 |
| Up to 1 hour | 223 | 1.37 |
| Up to 30 days | 218 | 1.08 |

The 8 bytes of the expiry time fit the same cell here. A longer key or value can move to the next size class.

A real node with TTLs of up to 30 days restarted in 2.0 s with a `used_memory` of 217 MiB, against 14.2 s and 521 MiB before (one run each).
