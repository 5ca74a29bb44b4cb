# A reload discarded SIGTERM

**Found by** a model that read the code, and reproduced by a model checker on real processes, with a file lease that delayed `execve`. The supervisor started its nodes again, so a process manager had to kill it after its timeout.

**Cause.** The supervisor checked for a stop signal and then called `execve`. A signal that its handler took in between ended with the former program.

**Fix.** It first removes its handlers, and then checks whether they have received a signal. A later signal ends the process, whose nodes have already stopped. The kernel then kills the gateway, as it does while the new program starts.
By the Go runtime's source, a signal can still be lost if `execve` ends a thread within the runtime's own handler, or if SIGINT arrives within a goroutine's wakeup before the check. Neither has been reproduced.

**Test.** `TestStopSignalEndsASupervisorWhoseReloadWaitsInExecve`.
