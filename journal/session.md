# A session without a socket

## Problem

`server.connection` held the order of pipelines, held and refused writes, and the confirmation of reads by the next write's commit. These
are safety rules, but they ran only behind a socket and on real time. Their tests slept or edited timestamps, and the simulator could only imitate them.

## Options

Compared on paper.

| Option | Verdict |
|---|---|
| The session returns typed results and the server encodes them | Not built. A read between two writes must copy its values before the next write applies. Encoding is that copy, so this would add a second |
| Quotas and buffer limits move too | Not built. They depend on the event loop's budgets, and decide only when a request runs |
| **The session appends replies to a buffer, and asks a `Connection` when it may run** | Chosen |

The server passes the process's monotonic time, not the replica's clock, so a clock fault still does not stop timeouts. The `GET` fast path stays in the
server: it runs only while the session is empty, and shares `Group.CheckLease`.

## Result

`go test -bench Get ./internal/node/server`, five alternating runs on a busy machine, ns a request. No variant allocates. The queued variants now begin with a
`DBSIZE` instead of an empty reply.

| Requests an input | Fast path before | After | Queued before | After |
|---|---|---|---|---|
| 1 | 192-207 | 172-211 | 606-654 | 522-675 |
| 16 | 170-181 | 138-175 | 316-427 | 294-359 |

## In the simulator

Every simulated request now runs through a session. The workload sends pipelines of reads and writes, split into inputs at random times. The connection
checks that each reply belongs to the oldest request, that the versions at which its requests execute never decrease, and that no write succeeds behind a refused one.

| Planted defect | Found by |
|---|---|
| `read-overtaken` | The ordinary faults, at seed 23 |
| `refusal-overtaken` | The ordinary faults only at seed 1,043, so `held-pipelines` was added |
| `read-without-commit` | None of the ordinary faults in 25 s. It needs a deposed leader that accepts a read and a write, and learns of the first write's commit before that times out. `pause-inside-pipeline` builds that |
| Pipelining across terms | Nothing in 25 s, so it is not kept. A leader accepts writes only after it has applied its first entry, which settles all of its earlier proposals: the session's own rule is a second guard |

A session fetches values and checks the lease in one call, so the pause between the two became a coroutine (`iter.Pull`). Scripts and liveness probes use a client that
disconnects when a node without leadership holds its request; their expected outputs did not change.

## Reads between pipelined writes, with confirmed commits

Such a read used to be evaluated right after the first write, kept as tentative, and released by the commit of the second. Followers can now reveal an entry that the
leader has not applied. If that entry lies between the two writes, the tentative value is stale (`read-after-first-write`, which `pipeline-behind-pending-write` finds).

The read is now evaluated right before the second write is applied (`WriteWaiter.PrepareApply`), unless the lease has covered it earlier. That write was proposed after
the read arrived, so it follows everything that was revealed by then. The tentative state and the special case after each write are gone.

A command's default is to wait for every pending entry. Only commands marked `ReadsOnlyValues` check their keys instead, so a forgotten mark costs time and never a stale answer.
