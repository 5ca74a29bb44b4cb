# Checking reads that need no leader

## Probes

Once followers answer, an answered read no longer shows that a leader exists or that it used a lease. P5 would pass on a shard
that never elects, and P3 would blame a follower for answering during the leader's lease.

Each node now has two probe connections, one with `READONLY`, and `INFO replication` follows every `GET`.

| Check | Counts |
|---|---|
| P2 | Every answer |
| P3 coverage, P5 | Probes without `READONLY` that a Raft leader answered. The client's reads used to count for P5, but it hedges |
| P4, P6 exclusions | Both kinds: an excluded node has no majority, so it may not answer as a follower either |
| Validity | At least 10 answers of followers on each shard |

- Counting the client's reads within a serving interval was rejected: an interval spans a pause of its leader.
- Counting a leader's `READONLY` answers gave false P3 violations in `late-acks`, `clock-stop` and `clock-suspend`. The node led when
  the probe arrived, held it for 1.1 to 1.3 s, and answered correctly as a follower after it was reconnected. A follower that hears no
  leader answers on any connection, so an answer counts as a leader's only if the node also led at the first probe sent after it.
- With `read_mode = "client-lease"` probes get quorum reads, so a new leader answers them before its first serving interval begins.
  That made P3 inconclusive in 14 of 53 scenarios. In that mode an answer during another node's interval is still a violation, and a shard
  without intervals is still inconclusive, but only `read_mode = "lease"` verifies from outside that nodes record all their lease reads.
- `stale-follower` detects the planted defect `query-ignores-commits` as a violation of P2.
- The test of `failover` required a read gap of 500 ms for a paused leader. It now requires that of a shard whose nodes all pause for 1 s.
  A crash of all nodes gave no such bound: they served again after 327 ms.

## Cutting a machine off from clients

| Option | Why not |
|---|---|
| Pause the process | Its timers stop, and the kernel still acknowledges and accepts |
| Firewall rules or network namespaces | They need privileges |
| A proxy before each node | It would be part of every measured latency |

`IP_MINTTL` of 255 on the client sockets makes the kernel drop incoming segments, SYNs included, and the loop holds its replies.
It costs one branch in an iteration. A FIN, and the rest of a bulk reply that had begun, still leave the node.

## The measurement

`chaos availability` runs only the checked load. Probes would make followers exchange commits, which helps the client under test.

Eight events with ten trials of a minute would take 80 minutes. A trial instead holds 2 s before the fault, the fault until its
leaders have moved, and 3 s more: 19 s with the repair, at the default timing. The p99 of the minute fills the rest with the 2 s
before and the last 2 s of all trials of the event. Filling with healthy time alone would hide a cluster that stays slow. With
few trials those periods repeat, and one stall in them weighs too much.

A gap is measured for each shard and cannot show one blocked key, so the table also has the slowest read. An answer after the
deadline counts as failed.

## The audit

Its P3 rule forbade a cut-off leader to answer after any other node had, and failed 3 of 3 runs that were examined, with 130 to 175 findings:
followers answered 0.4 s after the cut. Its probes now ask for the Raft role after each answer, and the rule compares leaders only.
Its P5 limit applies twice: to all reads, as before, and to the answers of leaders.
