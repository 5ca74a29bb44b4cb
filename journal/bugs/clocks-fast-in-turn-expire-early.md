# Clocks that ran fast in turn expired keys and request IDs early

**Found by** the simulator, with the weights of the clock faults raised to 25. At 51c3965, seeds 3664 and 3665 gained 10 and 3 ms on a write of an earlier term.

**Cause.** A follower whose clock ran fast kept up to 550 ms as confirmed time, which the leader used when its own clocks ran fast later. Each repetition gained again:
log time advanced 71 s in 60 s, although a majority of the clocks was right at every instant.

**Fix.** The confirmed times have an upper bound that advances no faster than the leader's clocks or a majority's. It extrapolates each reading from the send time of its round.
Removing all unused time was rejected on paper, because each change from load to idleness would lose a heartbeat interval.

**What remains.** Faults of a majority of the clocks between two consecutive responses count as simultaneous. Each of those nodes then reports a long interval, as in a run in which that time has passed.

**Tests.** `TestClocksThatRunFastInTurnDoNotAdvanceLogTime` and `TestSlowMinorityDoesNotDelayLogTime`. Both seeds pass, and so do 25,000 with weights of 50.

**Cost.** One more pass over the followers for each response.
