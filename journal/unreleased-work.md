# Unreleased work

## After d79a699c

Speed work, `BITCOUNT`, new benchmarks and `shard resize` without its switch were built after d79a699c. CI failed on a test that met the bug `group-node-refuses-its-own-directory`. The separate commits, which ended at ed904b53, were lost.
Commit 700d7af9 holds their last tree, and the next commit reverts it.

| Taken from it | Left in it |
|---|---|
| The archive, the feed, backups and exports follow slot moves | Pacing of the service and the gateways by CPU load; wake modes; placement of loops; a second poll in an iteration |
| Fixes of elections with `fast`, of `restart`, of hedged reads after a move, of the probe under access rules, of reused ports, and the alarm for commits of a stalled service | The cache of hash fields; the faster CRC-16 and slot map; prefetching and batched state syncs in `import` |
| The extended audit, fuzz tests, simulator checks, fixtures of 0.4.0, and corrected documents | `BITCOUNT`; `shard resize` by default, with four moves at a time and paced starts; benchmark scripts and their results; a change that required P5 with `fast` only on an idle host |

Its pacing, wake modes, placement, cache of hash fields, CRC-16 and slot map have since been restored; see [the gateway's scheduling](gateway-scheduling.md).

That tree measured the following at peak, as medians of three runs with 64 x 5 nodes on 32 vCPUs. Its `journal/read-latency.md`, `service-pacing.md` and `write-path-limits.md` have the gain of each change.

| Route | Keys | Read p99, ms | Debit p99, ms | Cores |
|---|---|---|---|---|
| Go client | 100 million | 0.82 | 4.2 | 12.0 |
| Plain clients | 100 million | 1.78 | 5.4 | 14.0 |
| Go client, before and after | 2 million | 1.33, 1.14 | 5.9, 4.3 | 9.3, 12.5 |
| Plain clients, before and after | 2 million | 2.43, 2.00 | 8.6, 5.7 | |
| Plain clients with TLS | 2 million | 2.5 | | |

The entries on [the soak](soak.md), [the audit](audit.md), [sequencing](sequencing.md), [slot moves](slot-move-hosts.md) and [separate machines](growth-on-separate-machines.md) include runs of that tree, with what they found.

## After a048044

Authorization commands, import and export, endpoints and a shared log were built after a048044, and failed a fault test in CI. Their separate commits were lost.
Commit 8973abf holds the last tree of that work, and 787701b reverts it.

Only its fixes of bugs in a048044 were ported: two of liveness, the health checks, the `SCAN` cursor and other replies that stock tools read, signals, a damaged `members.json`, and three flaky tests.
Each product bug has its own `bug-` file here.
