# A budget for probes and retries

## Problem

After a 2 s pause of one leader, 2,000 Go clients kept its shard saturated, and 10-18% of the debits failed for up to a minute. Twenty clients with the same total rate caused no failure.
A client's probes were limited by time, at 100 a second, while it sent three requests a second.

## Experiment

Five nodes share one CPU, at 50-65% load from 2,000 clients on two other CPUs: 6,640 requests/s, one in 17 a debit, deadline 2 s. Each row adds to those above it, and is one run unless it has two figures.

| Change | Failed debits, 2-8 s after the pause | Connections opened a second |
|---|---|---|
| Budgets with bursts of 4 and 8, a back-off from 40 ms, and `CLUSTER WAITLEADER` | 36% | 3,200-6,100 |
| A refresh of the slot map asks one node at a time; probes keep their connections; readers search after 0.7 s | 56% | 2,600-4,500 |
| Reads return from an overdue replica to a leader with nothing unanswered | 60% | 2,600-3,900 |
| Bursts of 2, a back-off from 500 ms, readers search after 2 s, and no refresh while a follower holds a probe | 0 | 200-400 |
| Two probes without budget after 500 ms, and one of the leader at each timeout | 52% | 2,500-4,800 |
| **Reads leave a replica that is merely slow; only a timeout of writes probes the leader** | 0, 0 | 160-460 |

With the last row, no request failed from 10 to 30 s after the pause either. After 3 s at ten times the load, no later request failed, and none took over 100 ms from 2 s on.
Two shards of five with the `fast` profile failed no read or debit in one trial of each of the 14 events of `chaos availability`.
The generator lagged by up to 1.2 s in the burst.

With 32 CPUs, `fast` and 2,000 clients on one shard, neither a killed machine nor a paused leader failed a request, in one trial each. But the slowest debit took 1.95 s,
and 2 s after the pause the debit p99 was still 877 ms. All clients shared one process.

A later trace, with 2,000 clients in four processes on a busy host, found two storms of connections. The first follows the pause. The second follows the resume, also after a pause of 6 s, when the old leader answers the request that each client
still has there. By the code, each then probes the new leader and refreshes its slot map. The new leader and two followers gain about 2,000 connections within a second, and reads become overdue again.
[The listener's limit](bugs/busy-loop-starves-its-listener.md) adds to that: 417 debits failed with a pause of 2 s, and 19 with one of 6 s. On a less busy host, none failed in four runs, and the slowest took 1.1 to 1.3 s. Spreading those refreshes was not tried.

## Wrong guesses

- **That the probes' quorum reads were the cost.** Connections were: a third of the clients' CPU time went to opening them.
- **That a small burst and any exponential back-off would do.** Delays from 40 ms to 2 s add six attempts to the burst, and 2,000 clients multiply both.
- **That a budget suffices.** A quorum read costs several lease reads. Once most reads are on a replica, the shard is saturated without any probe, and its leader
  is never timely enough to get them back. Row four only passed by staying just short of that state.

## Rules

- A budget is a burst, plus a tenth of the answered requests, plus one attempt in 10 s. Beyond it, attempts back off with jitter. Replica probes, leader probes, searches and retries each have one, so none starves another.
- A false suspicion must not use up what a real failure needs. After 500 ms without an answer, the two probes that must reach a live node are free.
- Reads stay on a replica only while it is fast, or the leader does not answer. For 10 s after leaving a slow replica, they wait up to 900 ms for the leader, unless a replica answers within 5 ms.
- A search sends `CLUSTER WAITLEADER` to two followers, which answer when they learn of another leader. Polling within the budget would have added up to 2 s to a failover.
