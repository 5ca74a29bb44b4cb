# Commit timestamps

**Problem.** Backup, export, archive and feed each had their own meaning of "the cluster at one time". A payment across slots needs one, and it must not slow a debit.

## Where the timestamp is computed

| Option | Result |
|---|---|
| A field of the Raft entry, chosen by the appender | Rejected by reading. The leader and its machine service both append, and the service does not know the last timestamp of the leader's entries. It also changes the log, peer and shared-memory formats |
| The permit carries the limit of the service's wall time | Rejected by reading. A node and its machine service are upgraded separately, and the permit has no optional fields |
| **The state derives it at apply** from the wall time that every entry already had for the feed | Chosen. The service is unchanged, an ordinary entry has no further byte, and the cost is one `max` and one `min` for each entry |

A feed record stores the timestamp in place of its wall time, behind a flag bit: 8 bytes instead of 6.
The effect on reads and debits at peak has not been measured apart from other changes.

## The limit

A clock a year ahead would date every later entry of its shard a year ahead, and moves would spread that. The service reads the wall clock itself, so a limit that only the leader applied would miss a step of that clock within a permit's lifetime.
The limit is therefore state: an offset from log time, which a minority of the clocks cannot advance. The leader sets it 900 ms above the median of the voters' clocks, and again when it is no longer 400 to 1,000 ms above.
Log time runs 0.5% slow by design, so a shard whose service appends its writes commits one extra entry about every 100 s. Otherwise the next write carries the new limit.
The first version also renewed it in idle shards and after each election. An idle shard now loses its permit instead, so that it writes nothing.

Two faults of the first version, both found by reading:

- A leader learned the median only from acknowledgements, so its first entries had the limit from before the election, which was behind by the election's duration. Votes now state their wall time.
- A response that had waited in the queue of a paused leader looked like a clock that was behind, and lowered the limit by the pause. A sample now replaces a higher one only after 5 s (`TestDelayedResponsesDoNotHoldTheTimestampsBack`).

A leader whose clock is far behind would hold back the resolved timestamp of the whole cluster, so its own entries are stamped at least 1 s below the median.

## Steps for a node of 0.5.0

Such a node refuses a step with a timestamp. At first the mover omitted it if the receiver's status had none. The simulator then found a `slots-in` 100 ms before its `slots-out`: any replica may answer a read of the status, and one that had just restarted had no timestamp.
The mover now always sets it, and only the link to a leader of 0.5.0 removes it.

## Readers cannot choose a timestamp

A carried timestamp is never limited, so whoever supplies one can move a shard's clock. `FEEDREAD` therefore only asks an idle leader to commit an entry by its own clock. A given timestamp is accepted on the admin port alone.

## Milliseconds

Stamps have milliseconds, and the microseconds count entries. A busy shard then has higher timestamps within a millisecond than an idle one, so a cut in the middle of one can hold a client's second write without its first. Backups and exports round the cut up to the end of its millisecond.
