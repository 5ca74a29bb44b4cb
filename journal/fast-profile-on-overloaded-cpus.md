# With `fast`, two chaos scenarios miss P5 on overloaded CPUs

**Found by** the scenarios `replace` and `f1-restart`, with `--shards 2 --threads 2 --profile fast`. Both misses were reproduced on a shared host, with a modified build that logs loads, leases and late iterations of the event loop.
Neither the protocol nor the check was changed.

## `replace`: the nodes get no CPU time

| Load | Timing and read mode | Runs that missed P5 |
|---|---|---|
| One cluster, and 8 to 24 busy loops for each CPU | `fast`, `client-lease` | 0 of 13 |
| Five clusters and ten busy loops on one CPU | `fast`, `client-lease` | 7 of 20 |
| The same | `fast`, `lease` | 2 of 20 |
| The same | `default`, `lease` | 0 of 20 |

The seven runs had nine gaps, of 2.2 to 3.2 s:

- Six had no election. The leader kept answering quorum reads, which took up to 1.8 s. A client's lease ends 0.9 s after it sends its probe, so such round trips use it up.
- Three included the loss of the leader. The first campaign won, 1.2 to 1.4 s after the kill, and the rest was the takeover and the client's lease.

Event loops were up to 1.0 s late. In all 1,575 samples of `/proc` during a delay above 200 ms, the node had a runnable thread, and it got 0.8% of a CPU on average. So it neither slept nor computed.
No change of members caused an election. This is the [known issue of lag with `fast`](bugs/fast-profile-election-under-lag.md).

## `f1-restart`: a slow load uses up the margin

Each run restarts two shards. All 28 elections needed one campaign.

| Phase | Two CPUs, 8 runs | With eight busy loops, 6 runs |
|---|---|---|
| From the end of the outage until the majority has loaded | 0.05 to 0.28 s | 0.38 to 0.48 s |
| Restart check and pre-vote | 0.96 to 1.15 s | 0.88 to 1.13 s |
| Vote | 0.10 to 0.14 s | 0.12 to 0.16 s |
| Takeover and the client's lease | 0.35 to 0.73 s | 0.35 to 0.68 s |
| Shards that missed 2 s | 1 of 16 | 8 of 12 |

Only the load grows. In the traces it computed for about 45 ms, and waited up to 0.55 s for a CPU. P5 excludes loading, but [the checker counts it](slow-load-after-full-restart.md). Without it, the nine misses took at most 1.93 s.

The protocol adds two waits, with or without CPU load. Both protect against wrong answers:

- One voter is cut off, so the restart check waits E for its answer. That time [must run from the end of the load](bugs-found-by-the-simulator.md), because the node can ask only then.
- The last phase took about 0.3 s longer in 5 of the 28 elections. In one further run with the clients traced, the later leader had held their search probes for 1.5 s, so the leases of those probes had expired.
  A client's lease must run from a clock reading before the round, so they needed a new probe and one more quorum read.
