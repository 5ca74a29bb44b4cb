# Supervising up to 1,280 processes

## Problem

A crashed leader's promises end early only when its successor process releases them, so the restart time is the
outage. The supervisor must also be idle between events, explain why a node cannot start, and leave no process behind.

## Choices

- **Waiting.** `Process.Wait` blocks one thread per child. The supervisor instead reads each node's standard error
  through the runtime's poller, and calls `Wait` after end of file.
- **Output through a pipe**, not straight to a file. On a full disk the node could not write the one message that
  matters. The supervisor keeps the first fatal line in memory, and can also rotate the log.
- **No orphans.** `Pdeathsig` fires when the parent *thread* exits, so eight permanently locked threads start all
  processes. A process group alone would not cover SIGKILL of the supervisor.
- **Nodes inherit the directory lock.** After SIGKILL, a new supervisor then waits for the old nodes to exit, instead
  of failing on their ports.
- **Back-off counts only short runs**: a failure within 10 s of the start, or a kill within 100 ms. One threshold for
  both would delay restarts in a test that kills a leader every half second.
- **Readiness compares process IDs.** A running copy of the directory has the same cluster ID and ports, and its nodes
  would otherwise make a failed start look ready.

## Measurements

32 cores, with a load average of 40-70 from other work, so these are indicative. Empty clusters, default timing.

| | 64 x 5 | 256 x 5 (1 run) |
|---|---|---|
| New directory to `ready` | 1.08, 1.28, 1.38 s | 5.3 s |
| Reopen after SIGTERM; after SIGKILL | 0.86 s; 0.97 s | |
| Idle supervisor: CPU in 5 s, resident memory | under 10 ms, 40 MiB | under 10 ms, 97 MiB |
| SIGKILL of a leader to the next answered read, 20 trials | median 97 ms, worst 110 ms | |

We expected process start-up to dominate the last row. It does not. In 10 further trials on 1 x 5 nodes, with gaps of
84-170 ms, the killed process took 64-152 ms to exit, and `/proc/PID/task/*/wchan` showed `exit_aio` each time. The
kernel tears down the log's AIO context before it closes the directory lock, which the successor needs.
