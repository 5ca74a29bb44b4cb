# A stopping leader exits slightly after 2 s

**Found by** a model tester of planned handovers. While a client kept sending, the leader exited 2.07 to 2.12 s after SIGTERM. a048044 took 2.11 s.

**Cause.** `stopTimeout` gives the whole 2 s to the handover and the redirects. Closing and sealing the directory follow.

**Open, and no fix was tried.** A shorter `stopTimeout` would keep the limit on a fast disk, but would leave slow handovers and clients less time.

**Test.** `stopping_leader_exits_late` in test/knownissues.
