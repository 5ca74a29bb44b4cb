# Journal

Each entry records one decision: the problem, the options with their measurements, and what failed. An entry describes the code of its time; [docs/](../docs) describes today's.
[bugs/](bugs) has one record for each bug, named after its effect.

## Leases, reads and clocks

- [The client times the lease too](client-timed-lease.md)
- [A promise that follows the round trip](adaptive-promise.md)
- [Frozen clocks](frozen-clocks.md)
- [What proves that a leader's process has ended](crash-release.md)
- [Reads without a leader, and what they cost](leaderless-reads.md)
- [Log time that one node's clock cannot advance](log-time.md)
- [Repeated votes and late acknowledgements](repeated-responses.md)

## Elections and handovers

- [The Raft core](raft-core.md)
- [A total order of pre-vote requests](pre-vote-order.md)
- [Failover time](failover-time.md)
- [Round trips before a new leader's first read](takeover-round-trips.md)
- [An election under lag can exceed E + 5 s](election-limit-under-lag.md)
- [A split vote after a long wait](split-vote-after-a-long-wait.md)
- [With `fast`, two chaos scenarios miss P5 on overloaded CPUs](fast-profile-on-overloaded-cpus.md)
- [Planned handovers, and leaders that spread out again](leader-balance.md)
- [Handover from a slow leader](slow-leaders.md)
- [One comparison for each voter](handover-score.md)
- [Proof of working disks before a handover](disk-probe.md)
- [A transfer can be won by another node](transfer-won-by-another-node.md)

## Identity, rollbacks and recovery

- [Initialization that resumes but never repeats](initialization.md)
- [History IDs](history-ids.md)
- [Incarnations and the identity file](incarnations.md)
- [Conflicting histories after a rollback](conflicting-histories.md)
- [Shard epochs](shard-epochs.md)
- [Detecting a restored copy of a data directory](copy-detection.md)
- [Superseded directories](superseded-directories.md)
- [A restarted node remembers commits that it lacks](known-commit.md)
- [The restart check copies a newer log](restart-check-copies-logs.md)
- [A `--recover` that nobody removed](repeated-recover-flag.md)
- [Retired machines that start again](retired-machines.md)
- [Checksums between nodes, and what a node does with corrupt data](corruption.md)
- [Comparing replicas](state-comparison.md)

## Log and snapshots

- [Telling a torn batch from damage with one sync](log-format.md)
- [Submitting log writes: Linux AIO against a goroutine](log-write-submission.md)
- [Listing the next segment in time](segment-listing.md)
- [Pacing snapshots](snapshot-pacing.md)
- [Catch-up under continuous writes](catch-up.md)
- [Restart time with many request IDs](restart-time.md)
- [Reads resume late after all nodes restart](slow-load-after-full-restart.md)
- [Loads, transfers and snapshots take turns on a host](host-schedule.md)
- [Runs at the target's size](target-size.md)

## State machine and commands

- [The key table](key-table.md)
- [The change feed](change-feed.md)
- [Hashes, and further string commands](hashes.md)
- [Scripts](scripts.md)
- [Slot moves](slot-moves.md)
- [Running slot moves on processes](slot-move-hosts.md)
- [The key table against Pebble](table-against-pebble.md)
- [Remembering request IDs](request-ids.md)
- [Freeing request IDs](request-id-expiry.md)
- [Sealing request IDs into files](sealed-request-ids.md)
- [One descriptor for each command](command-descriptors.md)
- [The replicated feature version](feature-version.md)
- [Transactions](transactions.md)
- [Authorizations and holds](authorization.md)
- [Commit timestamps](commit-timestamps.md)
- [Backups and exports as cuts](cuts.md)
- [Several chunks of a slot move in flight](slot-move-pipelining.md)
- [Fast slot moves](fast-slot-moves.md)
- [Placing slots by size and load](slot-placement.md)
- [A slot table in every shard](slot-tables-everywhere.md)

## Connections and overload

- [A session without a socket](session.md)
- [Ordering the requests of a client connection](client-request-ordering.md)
- [One connection for each pair of nodes](peer-connections.md)
- [Admitting writes by their commit time](write-admission.md)
- [Write overload](write-overload.md)
- [Refusing writes that cannot meet their deadline](write-backpressure.md)
- [A budget for probes and retries](probe-budget.md)
- [Reads that wait for the writes of other keys](unordered-replies.md)
- [Bulk work beside small reads](bulk-work.md)
- [Memory limits of a machine](memory-limits.md)
- [Reconnect storms](reconnect-storms.md)
- [A lower class for bulk work](bulk-class.md)
- [Fallbacks in an overload, and on a slow network](overload-fallbacks.md)

## Clients and routing

- [One router for the client and the load generator](router.md)
- [Spreading leader hints](leader-hints.md)
- [Client: finding a new leader, and batching](client-failover.md)
- [The Go client verifies each node](client-identity.md)
- [Client: reading from a replica, and timeouts that tolerate a slow node](hedged-reads.md)
- [Stock clients, the memory limit and Valkey's suite](stock-clients.md)
- [Reads of stock clients during an outage](stock-client-reads.md)
- [Three leads with stock libraries](stock-client-resends.md)
- [The wrong answers of cluster clients, on Valkey](cluster-clients-on-valkey.md)
- [Routing stock clients during an outage](substitute-routing.md)
- [The examples route by themselves](example-routing.md)
- [One slot map](slot-map.md)
- [Clients during slot moves](clients-during-moves.md)
- [The gateway](gateway.md)
- [Replacing a gateway](gateway-handover.md)
- [Example clients on gateways](examples-on-gateways.md)
- [CLIENT TIMEOUT](client-timeout.md)
- [Detours around a cut link](detours.md)
- [The iterations of a payment under lag](iterations-of-a-payment.md)

## Speed

- [Roofline](roofline.md)
- [Where the time goes](where-the-time-goes.md)
- [The machine service as a process](service-process.md)
- [Read links](read-links.md)
- [Sequencing in the service](sequencing.md)
- [The first run of the main job](first-run.md)
- [How the event loop waits](event-loop-wait.md)
- [io_uring against epoll](io-uring.md)
- [Write batching](write-batching.md)
- [Sharing a leader's wake-ups](wake-up-coalescing.md)
- [CPU placement](cpu-placement.md)
- [TLS on the event loop](tls-on-the-event-loop.md)
- [Ten times peak on 256 shards](shard-count.md)
- [The cost of a node](node-cost.md)
- [The capacity of the gateways](gateway-capacity.md)
- [Timing every command](command-times.md)
- [The fixes since a048044 cost the read target at peak](cost-of-fixes.md)
- [What the fixes after 0.4.0 cost](cost-of-fixes-after-0.4.0.md)
- [The machine service](machine-service.md)
- [Reads from shared memory](shared-memory-reads.md)
- [Performance of the first release](first-release-performance.md)
- [Earlier figures](earlier-figures.md)
- [Scheduling in the gateway](gateway-scheduling.md)
- [The read p99 at peak](read-latency.md)
- [Pacing the service only on scarce CPUs](service-pacing.md)
- [What limits debits and CPU time](write-path-limits.md)

## Operations

- [The cluster file lists every node](cluster-file.md)
- [The configuration group](configuration-group.md)
- [The archive](archive.md)
- [Where membership lives, and how a change reaches everyone](membership.md)
- [Self-healing](self-healing.md)
- [Supervising up to 1,280 processes](supervisor.md)
- [Authentication](authentication.md)
- [Access by command and key prefix](access-rules.md)
- [The audit log](audit-log.md)
- [Backup and restore](backup.md)
- [Metrics and the status page](monitoring.md)
- [The Debian package and Kubernetes](packaging.md)
- [Supervising the gateway](gateway-supervision.md)
- [Zones](zones.md)
- [One definition of health](health.md)
- [Certificates that other TLS stacks accept](certificates-for-other-clients.md)
- [Import and export](import-export.md)
- [One source of users](single-source-of-users.md)

## Testing

- [A generator that is not the bottleneck](bench-driver.md)
- [The machine service on separate machines](service-on-separate-machines.md)
- [Growth and sequencing on separate machines](growth-on-separate-machines.md)
- [Checking every answer at four million requests a second](bench-checker.md)
- [Checking histories from outside](history-checker.md)
- [Checking reads that need no leader](checking-availability.md)
- [Checking that money is conserved](checking-payments.md)
- [Checking confirmed commits and leaderless reads](checking-confirmed-commits.md)
- [The size of the lease model](lease-model.md)
- [Models of the rollback rules and of leaderless reads](rollback-and-leaderless-models.md)
- [Bugs found by the simulator](bugs-found-by-the-simulator.md)
- [Bugs found by review](bugs-found-by-review.md)
- [Promises that 0.4.0 had weakened](weakened-promises.md)
- [Fuzzing, and clients beyond the limits](fuzzing-and-limits.md)
- [Finding the process of a node](fault-signals.md)
- [One launcher, and the race detector](launcher-and-race-detector.md)
- [`go test ./...` on two cores](tests-on-two-cores.md)
- [An audit that shares no code](audit.md)
- [Finding leaks under random faults](soak.md)
- [Tests on separate machines](separate-machines.md)
- [Fault tests of the first release](first-release-checks.md)
- [The cluster simulator](cluster-simulator.md)
- [An outside check of 0.6.0](outside-check-of-0.6.0.md)
- [An outside check of repair and growth](outside-check-of-repair-and-growth.md)

## Structure

- [Directories as layers](package-layout.md)
- [A review of the structure](code-review.md)
- [Payloads and parts of the Raft core](raft-core-parts.md)
- [Adding a command from the architecture page](adding-a-command.md)
- [Switches that are off by default](switches.md)
- [Unreleased work after a048044](unreleased-work.md)
- [What was deleted, and which modes remain](removed-modes.md)
