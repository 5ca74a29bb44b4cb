# The Go client timed leases with a clock that had stopped

**Found by** a model's review of the journal. If a client's clocks stopped together with the leader's, it accepted a stale lease read, even where its own process could have noticed the stop.

**Cause.** Only nodes and gateways probed their clocks. For the leases of other machines, a gateway also ignored a step of the wall clock.

**Fix.** Both ask a `clock.StopDetector` before each batch of replies. If the clock stands still, or the wall clock has stepped forward by 100 ms or more, they repeat the lease reads in flight, and use quorum reads for a minute (`clientlease.Suspension`).
Each reader of a socket has its own detector, so none can accept a reply between another's detection and the suspension.

**What remains cannot be fixed.** A client that stops with its clocks and with the leader, and gets its reply before any step of its wall clock, observes the same as in a run [without the stop](frozen-leader-stale-read.md).
`TestKnownIssueClientFrozenWithTheLeaderReadsAStaleValue` shows it.

**Tests.** `TestClientThatNoticesAStopOfItsClockReadsNoStaleValue` uses real nodes and an injected clock in the client. `TestSuspensionRepeatsLeaseReadsAsQuorumReads`, `TestSuspensionKeepsReadsOffTheChannel` and `TestStopDetectorReportsAStepOnceAndAStopWhileItLasts` cover the parts. The host's wall clock was not stepped.

**Cost.** For each batch of replies, about 45 ns on a read link of the Go client, which read the clock before, and 120 ns on its connections to nodes (`BenchmarkClockOfABatch`, AMD EPYC, where one reading takes 30 ns). A gateway pays about 45 ns more.
A forward step of the wall clock, or a suspend, costs a client or a gateway a minute of quorum reads.
