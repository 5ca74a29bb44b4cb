# A follower whose clock had stopped confirmed any log time

**Found by** a model tester of the clock fixes. One follower of five nodes was killed while its clocks stood still, and two other nodes then ran fast. A debit with a retention of 60 s applied again after 33 s.

**Cause.** A stopped clock counted toward the majority with any time, so that it could not stop expiry in a bare majority. Only a later response ended that.

**Fix.** The exemption requires a response within the last second, and applies only while no majority with running clocks responds. A gain then needs faulty clocks on a majority at once.
Removing the exemption stopped expiry in a bare majority, which a script of the simulator forbids.

**Tests.** `TestStoppedClockConfirmsNoLogTime`, `TestStoppedClockOfASilentFollowerIsNotExempt` and `TestLogTimeAdvancesWithAStoppedClockInABareMajority`. The tester's script passes on real processes.

**Cost.** Keys and request IDs expire late while the majority with running clocks includes a slow follower. With five nodes, of which one follower had frozen clocks, one was isolated and one had a link delay of 3 s,
a model tester measured log time at 0.4 times real time, and 1.0 on 199cdc2.
