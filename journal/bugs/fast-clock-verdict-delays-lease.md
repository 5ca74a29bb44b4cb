# A follower's earlier fast clock delays the lease under lag

**Open. Found by** the simulator, in seed 171144460. With the default timing and 300 ms of lag on every node, the leader had no lease 2 E after a majority had reconnected. Quorum reads had resumed after about 1.2 E, and no answer was wrong.

**Cause.** The majority needed a follower whose clock the leader had measured as too fast, and which then restarted and first responded after 1.1 E. The leader keeps that verdict across the restart, because the clock belongs to the machine.
It takes two samples of the new process to lift it. With round trips of 0.9 s, they prove nothing about a drift of 1%, so the leader waits for its longest interval, 1 E.

**No fix was built.** Lifting the verdict at a restart, or after a shorter interval, would count a follower toward the lease although its clock may still be too fast, which permits a stale read.

**Test.** `TestKnownIssueEarlierFastClockDelaysLeaseUnderLag` forces the wait, with a correct clock as the control.
