# Scripts ran long after their clients had closed

**Found by** a model tester of the limits, who sent endless scripts from 1,000 clients of a gateway, and closed them. A short `EVAL` through that gateway then had no reply for over 70 s.

**Cause.** A gateway sends up to 4,096 scripts on one connection to a shard. They had no deadline there and could not be cancelled, and each may run for 250 ms.

**Fix.** A node refuses a gateway's script that has waited for `request_timeout` behind the earlier ones, and with it the rest of that connection. The gateway resends them in their order, except those of closed clients and those past its retry timeout.
The first script of a connection always runs, so every attempt makes progress. The protocol is unchanged.

**Rejected.** With a window of 256 the reply still took 64 s, and pipelined `EVAL`s ran at 16,000 and 29,000 a second instead of 46,000 and 62,000, on a busy host.

**Test.** `TestNodeReturnsTheScriptBacklogOfAGateway`. On real processes, a run with 200 endless scripts and a short one behind them took 4 s in all.

**Cost.** A backlog is resent once in each `request_timeout`, and a script that waits in it beyond the retry timeout gets `TRYAGAIN`.
