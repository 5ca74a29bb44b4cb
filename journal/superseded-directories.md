# Superseded directories

## Problem

Recovery made a new directory safe, but nothing retired the old one. On three real processes of 84f4b83: set a
limit of 100, pause node 3, recover it on an empty directory, debit 60 while node 2 is down, stop the two holders,
then bring back node 2 and the old process. They elected a leader and `GET` returned 100, in 3 of 3 runs. Restarting
node 3 on its original directory did the same, in 3 of 3. Now all 6 runs refuse reads until a holder returns, then give 40.

## What identifies a directory

| Option | Result |
|---|---|
| The random directory ID of the manifest | Rejected. A recovery that the leader starts, after a block-level copy, keeps the ID while the original may be alive. And random IDs have no order: a node with an outdated or uncommitted record would refuse the *newer* directory. |
| The recovery nonce | Fresh for each recovery, but has no order either. |
| **The position of the recovery entry (generation)** | Chosen. Unique, ordered, stored in the same write that ends the recovery, and two bytes for a founding directory. |

The order is by term first. By index alone, the uncommitted entry of a deposed leader could outrank a committed one.

The safety argument is that of a change of one voter. A majority commits the entry without the node. A candidate that
lacks it loses the log comparison; one that holds it ignores the old directory's responses; the old directory does not
campaign if it holds the entry itself. Requests are not filtered: the receiver's record may never have been committed,
and only the appends of the "superseded" node, as a later leader, would truncate it.

A fence also turns a recovering node into a voter, so it gives a generation too, and the seed's snapshot lists the
fenced nodes. Learning them from their first responses leaves a window in which a node holds the snapshot but not the
record. Listing all members would force every unreachable one through a recovery.

## The way back

Recovering a superseded directory is always safe, but two live processes would supersede each other forever. So the
process that started last wins: one that finds itself superseded before it has followed a leader recovers by itself, and
one that was replaced while it ran stays out until it is restarted. A superseded process cannot evict the connection of
its replacement, so a restart takes over only while the replacement is not connected.

## What failed

The leader records any generation that its log lacks, which repairs what 84f4b83 drops in a rolling upgrade. A leader
that was no member of its own newest membership had no record to write, and appended entries without end: 1 seed in
25,000 of the simulator. It now records members only.

Two recovering processes with one ID made the leader append an entry for each response, a busy loop in the simulator.
The leader now ignores the replaced nonce while the later process responds.

A directory that 84f4b83 had recovered kept generation zero, like its predecessor, which could still lose a debit after
a complete upgrade. When the feature version rises, each directory in use now takes a generation without a recovery. It
states it only once it is durable, so that a power loss cannot leave a majority superseded.

## Limits

- Two block-level copies of one directory have one generation until one of them recovers.
- A directory that 84f4b83 recovered supersedes its predecessor only once the other members hold its record,
  a few heartbeats after the feature version rises.
- A node that is rolled back to before the entry lacks the record, so its restart check accepts the old directory's answer.
- Two processes that are both recovering evict each other's connections until one has finished.

One simulated run in about 400,000 lost a write: of its three holders, one returned to its earlier directory and one was rolled back. The rolled-back node heard
only the superseded one, which had copied the entry, and ignored its answer. Such an answer still does not count, but its entries and its commit index are now used.

Seed 20216074 lost three committed entries through a bug in the simulator. It rolled back a holder, to be started with `--recover`, but first ran that node on an empty
directory, which cleared the flag and found no leader to recover from. The rolled-back directory, never superseded, then started without the flag and heard no holder
for E, which is the documented limit of rollbacks. The flag now stays with the directory. Operators must do the same: `--recover` marks only the directory that it opens.
