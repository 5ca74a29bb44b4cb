# An audit that shares no code

`leasekv chaos` uses the project's own client, and for P3 the intervals that the nodes record. A wrong assumption in
both the product and its checker would pass. The audit was written from the documentation alone.

## Design

A general linearizability search is exponential in the uncertain writes, so chaos applies it only to sampled keys. The
audit debits 1 and resends until it has a reply. The replies then give the only possible order, and two arrays for each
account check every read in linear time, at 8 bytes a read. The cost is that it covers only one kind of write.

With E = 10 s, ten scenarios in sequence need about three minutes. They run on different shards at once instead.

## What the first version missed

| Planted defect | Result | Change |
|---|---|---|
| `wiped-node-votes` | P1, P2 and P7 failed, but P6 passed: the wrongly elected leader could not serve | P6 also counts the elections won |
| `lease-from-ack` | P3 and P4 failed, but P2 passed: all writers were still waiting at the old leader | A probe debits at each new leader |

## Review of fault tests that had been changed

| Change | Finding | Now |
|---|---|---|
| Uncovered answers make P3 inconclusive only after 20 of them and a whole E | The original check was wrong, because a leader can confirm a read with a majority. But an overlap lies at the end of a lease, and a record that lacked its last 0.6 E passed | One uncovered answer during another node's interval violates P3. Five sequential, quick ones are inconclusive |
| A silence of E/2 ends such a sequence | Needed only because held reads, which one round confirms together, counted separately | Removed. Concurrent answers count once |
| Chaos repeats a transfer that another node wins | No promise names the winner, but the repetition had no limit of its own, and hid that `leasekv transfer` waited until its timeout | The admin client sends at most three requests, and chaos fails if they do not suffice |
| The simulator omits rollbacks after a promotion | The limit is real, but it also omitted volumes that included the promotion | Only volumes that may lack it are omitted |
| The simulator ends the lag at a snapshot transfer | Sound if the majority waits for it, but a transfer to the faulty minority ended the leader's lag too | Only transfers within the majority end it |
