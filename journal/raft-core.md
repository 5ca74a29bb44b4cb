# The Raft core

## Problem

Promises change how Raft votes, times out, restarts and transfers. The maintained Go libraries count
ticks, or answer a "lease" read without looking at a clock, so the core is our own. It had to be
deterministic, so that a simulator can run it, and cheap in wake-ups and syncs, which dominate the cost
of 320 processes on one machine.

## Decisions

These were made by reasoning before the first run. Measurements are in the entries that follow them.

**The core gates its own messages.** The usual interface hands the caller a batch and the rule "persist,
then send". That makes a heartbeat's acknowledgement wait for the disk. Here the core keeps the durable
copy of the hard state and the durable log index, and derives each response from them. The caller sends
whatever it gets, and cannot get the order wrong.

**Vote requests leave before the candidate's own sync.** A failover has three syncs in sequence
(candidate, voters, first entry), and on a shared disk each takes milliseconds. Sending early removes
one. The first idea, to do just that, is unsafe: the candidate can crash, come back with a shorter log,
stand in the same term, and count grants that were given for the longer log. So a grant echoes the log
position that it was requested with, and the candidate's own vote counts only once it is durable.

**The lock identity is stored with the promise record.** A crashed leader's successor may release only
in the same kernel boot. Storing "the boot in which this directory was last opened" fails: a block-level
clone on another machine, restarted twice, would see its own boot and release the lease of a leader that
is still running. The record therefore names the lock under which the term was won.

**No probing state in replication.** A follower's rejection carries the round that it answers. The leader
rewinds once and ignores rejections of earlier rounds, then keeps streaming within its window. This
replaces the usual probe, replicate and snapshot states with one comparison, and the same comparison
discards acknowledgements from before a follower lost its disk.

**One entry holds a batch of commands.** The log's memory and the follower's work then scale with the
number of syncs and not with the number of writes.

**The stored log is read only at start-up.** The leader keeps 2 MiB of applied entries in memory, and up to
32 MiB while a follower catches up. Anyone further behind gets a snapshot. Keeping the whole log since the
last snapshot in memory would double the memory per key; reading it back from disk needs a second
asynchronous path for a case that snapshots already cover.

**A voter grants no pre-vote for E/10 after voting.** Without this, a third node that learns the new term
from a refusal at once asks for the next term, and gets it from voters that are still syncing their vote.

**A node that refuses a pre-vote for its shorter log does not campaign early.** It would save up to 100 ms
when the best rank has a stale log, but the two up-to-date followers would then start at the same instant,
and a split vote costs 1 to 2 s. Rank steps are short instead: E/400.

**The restart check also adopts promises and terms.** Comparing log positions protects the entries of a
volume that was rolled back at block level. Such a node has also lost its promise and vote, and a relayed
release of its older promise would free it at once. So it assumes the newest promise that a peer reports,
and treats the vote of the peer's term as spent.
