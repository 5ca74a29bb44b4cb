# A late repeat of the examples can outlast its request ID

**Found by** a model that compared the manual with that of 0.2.0. The delays are calculated.

**Cause.** Nodes [remembered an ID](repeated-debit-outlives-retention.md) for a minute beyond the retention. An attempt of the examples reaches a gateway at most 55 s after the start of its call. The gateway [may hold it](gateway-sends-expired-debit.md) for 50 s more, and a node accepts it for another 5 s.
A repeat that began in the last 50 s of the retention, and met those delays, would charge again.

**Fix.** The grace period is 2 minutes. The sum is the retention field of the log entry, so no format changes, and copies of the examples are protected unchanged. An ID that a leader of an earlier release records keeps the former period.

Release 0.5.0 limited the period to the retention, which left retentions below 110 s open. The minimum retention is now 2 minutes. A node raises a lower value with a warning, so existing cluster files still load.

**Cost.** By calculation, request IDs take 1.6% more memory with the default retention, and twice as much with the former minimum. These fixes were examined, and not built:

| Option | Objection |
|---|---|
| Shorter limits in the examples | A call and the lifetime of its connection would have 5 s together, less than a failover |
| The gateway ends its attempts at the connection's `CLIENT DEADLINE` | Writes that arrived in time would fail in a failover or count as overloaded, and each could need a deadline command of its own on the shared connection to the node |

**Tests.** `TestRequestIDOutlastsTheLastAttemptOfTheLatestRepeat` compares the limits.
On real processes with a retention of 2 minutes, a repeat after 230 s charged again before the fix, and now returns the first reply.
