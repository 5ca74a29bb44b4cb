# The tests of CI overloaded their own host

**Found by** CI, where two tests failed while syncs took seconds: a rate limiter got `UNCERTAIN` before any fault, and `TestGatewayServesThroughRestartsAndAReload` failed with output that was lost.
In another run, the scenario `one-way-cut` missed P5 with `fast`.

**Cause.** `go test ./...` ran 32 packages at once. Up to 1,229 threads were runnable, and the clusters wrote about 400 MB/s to one disk for minutes.
Many tests permit no failed write, but a leader answers `UNCERTAIN` after `request_timeout` without progress, as the manual states.

With delays of 0.8 to 3 s that `strace` added to some log writes, the gateway's test failed 7 of 7 runs with `UNCERTAIN`, 6 of them with that reply of the leader. Without delays, 25 of 25 passed. No run had a wrong count or a closed client connection.
In the seventh, the reload stopped a node that had become the leader during the delays, and the gateway's next write met the closed socket. That `UNCERTAIN` was [a bug of its own](write-crosses-exit-of-node.md).

**Rejected.** With a `request_timeout` of 15 s, 3 of 11 runs still failed, because a router closes a connection that has been silent for 5 s.

**Fix.** `.ci/run` runs 8 packages at once, with 4 parallel tests each. `.ci/run-test` gives each package of real processes a tmpfs. No assertion, timeout or seed has changed.

**Cost.** In CI, only the packages of storage and of formats use a real disk. Plain `go test ./...` uses it everywhere, and can still meet such stalls.
