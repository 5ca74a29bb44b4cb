# Small commands on large values

## Problem

A `DEL` of 600 values of 1 MiB blocked reads for 204 ms. Batches and apply steps were bounded by the size of the commands, but each removal hashed the value,
moved another into its cell, returned memory to the kernel and, under a snapshot, copied it. A `SET` over a large value did the same. So did the sweep
of every command, even a debit, while expired large values remained. `EXPIRE`, `PERSIST` and `SET ... GET` copy the value.

## Options

| Option | Verdict |
|---|---|
| Apply one entry in several steps | Not built: one `DEL` must stay atomic, and snapshots and hashes assume whole entries |
| A mapping for each large value | Not built: a system call for each write, and a limit on mappings |
| **From 1 KiB, keep the hash beside the cell, and only unlink a removed cell** | Chosen for removals. A new value reuses the cell, or maintenance frees 64 KiB or one cell a step. An open snapshot reads the cell where it is |
| **The leader closes a batch at 1 MiB of values to copy, and an apply step counts them** | Chosen for the rest. The state hash covers the expiry time and the value together, so `EXPIRE` has to hash again |

The leader's estimate is the largest of the stored value, the remembered reply of a `SET ... GET ID`, and the largest command in flight, rounded up to a power of 2.
The last term ignores keys, so beside large writes such commands get smaller batches than they need. Tracking keys would cost every `SET` a lookup.

## Result

The longest of 5,000 reads/s on one real node with 600 values of 1 MiB, in three alternating runs:

| Command | Before | After |
|---|---|---|
| One `DEL` of all | 286-383 ms | 1.1-1.7 ms |
| 600 pipelined `EXPIRE`s | 206-267 ms | 2.7-3.6 ms |
