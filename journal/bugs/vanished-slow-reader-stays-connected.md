# A vanished client that had stopped reading kept its connection for minutes

**Found by** the author of the fix of the closed receive window, and reproduced by a model tester. A client had not read for 30 s when its packets were dropped. Its connection was open 75 s later.

**Cause.** The node waits for three unanswered probes, which Linux backs off to 2 minutes apart.

**Fix.** While output is pending, `TCP_RTO_MAX_MS` keeps them at most 15 s apart. Linux has that option from 6.15. On older kernels the delay remains.

**Tests.** `TestProbesOfAClosedWindowFitTheUnreachableTimeout`. On real processes the connection closes after 60 s.

**Cost.** A probe every 15 s for a client that does not read.

## Open before Linux 6.15

Between two probes, a vanished host and a reachable one that does not read both send nothing. So the node needs more probes, and Linux sends no keep-alive while a socket has queued data. The first two options were tried on plain sockets on Linux 7.3, on a busy host.

| Option | Result |
|---|---|
| Keep moving `TCP_USER_TIMEOUT` ahead, because the kernel shortens the backoff to it | With a margin of 3 s, acknowledgements were at most 3.4 s apart. But a pause of the sender beyond the margin reset the reachable client. The timeout also counts from a time that `TCP_INFO` does not report |
| Write no more than the peer's window, so that keep-alives work | No event reports an open window. Polling every millisecond, a reply of 1 MiB on a new connection took 6 and 10 ms instead of 2 (medians of 30) |
| Close after a minute without an acknowledgement, whatever was probed | Not run: the backoff exceeds a minute after about 100 s, so it [resets reachable clients](zero-window-resets-reachable-client.md) again |

Each harms working clients to free an idle socket five minutes sooner. `vanished_slow_reader_on_old_kernel` shows the delay by refusing the option with seccomp.
