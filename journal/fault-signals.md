# Finding the process of a node

## Problem

`leasekv fault` pauses, resumes and kills nodes with real signals. It must never signal another process, and it
must find a node that is paused.

## Options

The first two were rejected on paper.

- **The process ID in the node's status.** A paused node does not answer, so it could not be resumed. The ID of a node
  on another host would name an unrelated process on this one.
- **A PID file.** It is stale after a kill, and a command that has only the cluster file does not know where it is.
- **An abstract Unix socket**, named after the cluster and node, on which a node listens only with `--enable-faults`.
  The kernel completes the connection even while the process is stopped, and `SO_PEERCRED` gives the listener's process
  ID. The name disappears with the process and does not exist on other hosts. Chosen.

The signal goes through a pidfd, and the lookup is repeated after `pidfd_open`, so a reused ID is never signaled.
The pidfd also tells `kill` when the process has exited, after which a test may modify the node's directory.
