# A `--recover` that nobody removed

## Problem

Under systemd the flag goes into an environment file, where it is easily forgotten. Once it stood on a majority of the
machines, the next full restart put that majority into recovery, and every shard stopped until `leasekv recover --force`.

## Options

The directory after a forgotten flag is the same, byte for byte, as after a rollback to a snapshot that was taken while the
node ran with the flag. No local rule can separate the two.

| Option | Why not |
|---|---|
| Ignore the flag if the previous start had it | A process started with the flag runs for months. A declared rollback to any snapshot of that time would be ignored |
| Ignore it only after a clean stop | A power loss still stops the cluster, and a snapshot of a stopped volume is missed |
| `--recover=TOKEN`, applied once for each token | Exact, but the bare flag is released and would stay a trap |
| Record the use outside the volume | A snapshot of the whole machine rolls that back too |

## Decision

The first flag works as before. A repeated one makes the restart check strict, durably: the node neither votes nor
acknowledges until every voter has answered, and supports no log older than the best answer. Whichever minority was rolled
back, a holder of each acknowledged write is then among the answers. If a leader exists while a voter stays silent for one
election timeout, the node recovers through that leader.

Two limits remain. A full restart with a voter missing waits for it if the nodes without the flag are no majority, as it must
after a real rollback. And if every holder of a write is rolled back to a snapshot from a run with the flag, the shard
continues from the newest remaining log without asking for `recover --force`.

Both limits proved to be bugs, and the flag got a value after all: see bugs/recover-flag-repeated.md.
