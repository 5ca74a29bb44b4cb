# Checking histories from outside

## Problem

A linearizability search is exponential in the number of concurrent operations, and a lease defect appears only
when a deposed leader is read at the right moment. The check must also name the promise that failed, and its memory
must not grow with a 30-minute run at peak load.

## Choices

- **Probes do not wait for replies.** A read that reaches a leader before its pause is concurrent with the successor's
  writes, so an old value is legal. Only reads sent during the pause can prove staleness.
- **Two reads for each value.** Those probes leave over a thousand concurrent reads. No key holds a value twice, so the
  read of a value that ends first and the one that starts last constrain the order as much as all of them. A test compares
  the verdicts with and without this reduction on 3,000 random histories.
- **A read ends with the write that replaced its value.** A connection that stalls delivers reads of hundreds of different values up to 30 s late. A search that passes such a write
  first explores all later orders before it backtracks: one [history](growth-on-separate-machines.md#stalled-connections) exhausted 32 GiB. With the earlier end it passes in 16 s. A test compares the verdicts here too.
- **Every write returns the previous value.** A wrong order then fails at the next step of the search, and the writes
  alone reveal a lost write. That separates P1 from a merely stale read.
- **Keys are replaced** after 600 writes or 3 unknown outcomes. Cutting one key's history into segments was rejected,
  because a write with an unknown outcome never ends.
- **One file for each shard**, written as a stream and checked a few at a time.

## Faults in the tests themselves

| Symptom | Cause | Change |
|---|---|---|
| P3 inconclusive in `kill-minority`: an answer 30 ms before the node's serving interval | The check assumed that every answer is a lease read. A new leader confirms its first reads with a majority. | The record counts as incomplete only after a whole election timeout of uncovered answers. |
| The same in `full-restart` | Uncovered answers before and after the outage counted as one sequence. | A silence of E/2 ends a sequence. |
| With `wiped-node-votes`, no probe was answered | The leader that the wiped node elected could not count it in a quorum, so the shard stopped and served nothing. | P6 also checks that the nodes without the writes enter no new term. |
| With `wiped-node-votes`, the cluster did not start | Empty nodes held an election before `init`. | Defects are planted after initialization. |
| A read gap of about 350 ms from time 0 with 64 shards; with enough shards it would violate P5 | The shards' clients started 5 ms apart, after time 0. A leader's probe also waited a follower's interval, E/10, after its first answer. | All clients dial before time 0 and start together, and a first answer ends the probe's wait. The checker is unchanged: counting each shard from its own start would have excused a real gap. |
| A transfer was refused in a random schedule | Probably the leader had not yet heard that the target had caught up. | The fault is repeated until it takes effect. |

A clock freeze between two admin requests could overshoot `max_clock_pause` (50 ms in the fast profile) and so leave the
model. The node therefore times the freeze itself.

## Defects that these scenarios miss

With `promise-forgotten`, `f3-restart` passed: a restarted node also waits one election timeout for a peer that it cannot
reach. With `lease-kept-on-transfer`, `transfer` passed: the server separately stops serving when the node stops leading.
With `read-before-apply`, `kill-leader` and `kill-all` passed, presumably because the first acknowledgement of a term and
the commit of its first entry wait for the same sync.
