# A leader spins while log time stands just before an expiry

**Found by** the simulator, in seed 2000000061121, which exceeded its limit of steps. The clocks of both followers were frozen, and the leader ran an iteration every microsecond. It was not run on real processes.

**Cause.** The leader's next deadline was always 1 ns away. By reading, that is `computeTickTime` (`replica/tick.go`): it sleeps for the log time that remains until the next expiry, and log time advances only as far as a majority of the clocks confirms.

**Open.** A positive remainder needs a minimum, as in `expireDueHolds`. That was not tried. `TestKnownIssueStalledLogTimeSpinsTheLeader` shows it.
