# Metrics and the status page

**Problem.** A machine runs 64 node processes, and their set changes at run time. Prometheus should need one target for
it, a paused node must not stall that target, and an idle node must stay below 30 MiB.

**Options.** A registry in each node, with the supervisor merging 64 text expositions, would encode and parse everything
twice, and do the encoding beside the event loop. It was not built. Polling in the background would make scrapes instant,
but wake every node even when nobody looks. Chosen: nodes keep plain counters on their loop and report them in the JSON
status that already existed; the supervisor queries them on request and converts the result with client_golang. A
500 ms cache bounds what any number of HTTP clients can cause. Memory and CPU time come from `/proc`.

All figures are from a 32-CPU machine that other work kept at a load average of about 100. CPU times and sizes are usable;
latencies mostly are not.

| Idle node, 4 x 5, no TLS, no scrapes (3 x 10 s, both clusters at once) | Before | After |
|---|---|---|
| CPU, ms/s | 0.59-0.70 | 0.61-0.72 |
| Wake-ups/s | 6.8-6.9 | 6.7-7.0 |
| Resident memory, MiB | 14.9 | 16.9 |
| Proportional share of it (PSS), MiB | 2.6 | 3.1 |

The 2 MiB are mostly shared pages of the larger binary. 200 scrapes raised an idle node to 20.0 MiB.

**Wrong guess: a new connection for each query is cheap enough.** Without TLS it was: at peak load on 64 x 5, with every
machine scraped once a second, the one pair of runs in which the generator was on time gave a read p99 of 0.57 ms without
scrapes and 0.64 ms with them. With TLS, each scrape cost each node 2.9 ms of CPU, and the run with scrapes had the higher p99 in
all six pairs, by a factor of 1.4 to 2.9 (on a saturated machine, and including the start of a `curl` for each scrape).

| Change | Effect by itself |
|---|---|
| Start the queries 4 ms apart | A scrape of 64 nodes takes 0.3 s instead of 0.08 s. No gain in p99 could be separated from the noise. Kept, because the first scrape after a restart still has 64 handshakes |
| Keep one connection to each node | About 0.3 ms of node CPU for each scrape instead of 2.9 ms |

With both changes, TLS, peak load on 64 x 5 and 500,000 keys, in alternating runs of 4 s at a load average near 50:

| Read p99, ms | | | | | |
|---|---|---|---|---|---|
| No scrapes | 0.75 | 0.67 | 0.86 | 4.42 | 0.64 |
| Every machine scraped once a second | 1.01 | 0.91 | 0.75 | 7.04 | 0.66 |

In the fourth pair the generator itself was 3.9 and 6.0 ms late at p99. Two earlier series, in which `curl` could run on
the generator's CPUs, were dominated by such lag: 0.59-4.99 ms without scrapes against 0.90-9.22 ms with them, and, on a
saturated machine, 15-115 ms against 37-86 ms.

A kept connection has one cost: if the authority of its certificate is removed, the node refuses one query and appears down
for one scrape. Every alert on a missing node waits longer than that.

**Causes of elections** are counted by the candidate. The old leader knows best why it left, but a paused or dead one
reports nothing. The candidate compares the newest release that it knows with the term of its last promise, which needs no
new message. It cannot tell a crash from a lost quorum, so the old leader counts its releases too.

**Sync time** needs a gauge beside the histogram: a write that never completes adds no sample.

**The page** is rendered by `html/template`, and its script only swaps in a new copy, so text is escaped in one place. The
first version showed no load until its first refresh, which a screenshot made obvious; the first request now takes two samples.
