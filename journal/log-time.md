# Log time that one node's clock cannot advance

## Problem

Log time was the leader's raw clock divided by 1 + drift. On real processes with a bare majority, a step of
25 h deleted a key with a TTL of 24 h, and a resent `DEBIT` of 30 left 40 of 100. The simulator missed this because
it neither stepped clocks nor compared log time with true time. With both added, 50 of 3,000 seeds failed.

## Options

Only the last was built; the others were rejected on paper.

| Option | Why not |
|---|---|
| Stamp entries with the time that followers have confirmed | It lags by the age of the newest response, up to 7 s, and then catches up. A TTL set during the lag ends that much early. |
| Require a majority of clocks | With a bare majority, one frozen or slow follower stops log time. One other voter suffices against one faulty node: either it or the leader is right. |
| Add min(leader, follower) for each pair of responses | The intervals are about as long as their jitter under load, so log time would run slow. |
| Two times in each entry: an upper bound for new TTLs, a confirmed one for expiry | Also covers a fast leader, but changes the log format, and gives nothing until every node is upgraded. |
| Integrate the leader's clocks, with a bounded lead over a follower's | Chosen: `internal/raft/log_clock.go`. It uses only fields that responses already had. |

The leader adds the smaller advance of its two clocks at every iteration, and nothing if that exceeds two heartbeat
intervals (at least 500 ms). So a fault of one clock, and a longer step of both, gain nothing. Followers matter
when both clocks run fast. Log time can then gain at most three such intervals in a term: the lead, responses to
earlier rounds, and the first interval after them. The lead cannot be 0: entries are closer together than a round
trip, so no follower can confirm the time between two of them.

A first draft raised a lagging follower to the current log time before adding its interval. That counts each
interval once for every follower. The floor now comes last, and from the time at which the round was sent.

## Results

Seconds until a key with a TTL of 10 s expired. Real processes, bare majority, under writes, fault after 1 s, one run each.

| Fault | 84f4b83 | Now |
|---|---|---|
| None | 10.09 | 10.09 |
| Both clocks of the leader step 5 s | 5.09 | 10.09 |
| Both run at twice the rate | 5.60 | 10.06 |

The cost is late expiry. A pause of the leader or of all followers is lost to log time. Log time also
waits while the clocks of all responding followers stand still. The first version trusted the leader in that case.
With the weight of the clock faults raised to 25, 13 of 39,941 seeds then gained up to 10 s: to a fast leader, healthy
followers look silent or frozen.

With two followers of 84f4b83 and the leader at twice the rate, the key expired after 10.08 s. Without a fault, `PTTL`
after 9 s predicted 10.10-10.12 s in four runs. An earlier run took 16.16 s, minutes before a load average of 300 was
seen on the host. Pauses of the leader have that effect: with ten of 600 ms, the key expired after 17.2 s, and without them after 10.1 s.

## A TTL of 10 s that took 16 s

`filterInterval` counts nothing of an interval above 500 ms between two readings of the leader, because a pause looks like a step of both clocks. `computeElapsedLimit` stops log time
while no majority confirms it. Neither loss is made up. Three real nodes with the default timing, `SIGSTOP`, one run each:

| Fault | Seconds until expiry |
|---|---|
| None | 10.07 |
| The leader pauses for 6 s, without an election | 16.06 |
| Both followers pause three times for 2 s | 15.16 |
| One follower pauses for 6 s | 10.06 |
| The first leader pauses ten times for 600 ms, and is replaced | 13.03 |
| The same with twenty pauses of 200 ms | 11.27 |

So about 6 s of pauses explain the run of 16.16 s, although that run itself cannot be traced any more. Late expiry breaks no promise, and counting such intervals would let a clock step expire
request IDs early. [Clocks](../docs/guarantees.md#clocks) describes both causes.
