# A test of gateway restarts depended on the speed of the disk

**Found by** CI, where `TestGatewayServesThroughRestartsAndAReload` failed once while syncs took seconds. Its output was lost.

**Cause.** The test permits no failed `INCR`, but a leader answers `UNCERTAIN` after `request_timeout` without progress, as the manual states.
With delays of 0.8 to 3 s that `strace` added to some log writes, 7 of 7 runs failed with `UNCERTAIN`, 6 of them with that reply of the leader. With delays only in `fsync`, which log writes do not use, or none, 25 of 25 passed. No run had a wrong count, a `TRYAGAIN` or a closed client connection.

In the seventh, the reload stopped a node that had become the leader during the delays, and the gateway's next write met the closed socket. The gateway reports that as `UNCERTAIN`, because it does not track which bytes the kernel has accepted.

**Rejected.** With a `request_timeout` of 15 s, 3 of 11 runs still failed, because a router closes a connection that has been silent for 5 s.

**Fix.** The three tests with that load keep their data on tmpfs. Their assertions and timeouts are unchanged.
