# A leader that was stopped with its clocks served stale reads

**Found by** a model tester of the documented limits. After a stop of 10 s, the deposed leader answered stock clients, also without any cut.

**Cause.** The lease trusts the leader's clocks beyond `max_clock_pause`. In addition, the event loop read peers only at the start of an iteration, so a stop within one hid the new leader's messages.

**Fix.** Each piece of unused evidence was examined:

- **Peers' sockets.** The loop polls them after it reads a client's input, and handles them first.
- **The wall clock.** A forward step of 100 ms or more, as a guest agent makes after a resume, voids the lease until the next round.
- **TCP timestamps of the client.** Linux does not give a socket's reader the peer's timestamp, and its own receive timestamps come from the stopped clock.

**What remains cannot be fixed.** In one run the leader renews its lease, is cut off, and receives a `GET` 0.1 s later. In the other, it is stopped with all its clocks for 10 s in between. It observes the same in both.
It must answer from its lease in the first, and the majority must continue in the second. The same holds if the peers' messages merely arrive after the request. The Go client and the read modes `client-lease` and `quorum` are not affected.

**Tests.** `TestPeerInputPrecedesLaterRequestWithinIteration` and `TestWallStepIsReportedOnce`. On real processes, the variants without a link fault pass, and those with a cut or a delay fail. A step of the wall clock was not tried on real processes.

**Cost.** One poll of an epoll set for each read of a client's socket, and one reading of the wall clock for each lease check.

The expected failure `frozen_leader_stale_read` in test/knownissues shows what remains.

**With gateways and `fast`.** A gateway on the leader's machine stops with it, so it is no witness, and with `fast` it gets quorum reads. A client that is stopped together with the leader is the same pair of runs:
neither sees the stop, so neither can tell it from a prompt reply. The followers cannot tell that leader from a dead one, so the tolerated stop is always shorter than the failover: 0.7 s with `fast` ([adaptive promises](../adaptive-promise.md)).
That argument covers only a stop that the client cannot observe. Gateways and the Go client [detect the others](client-ignores-its-stopped-clock.md).
