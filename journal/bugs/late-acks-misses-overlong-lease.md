# `late-acks` missed a planted overlong lease

With sequencing, the scenario reported the defect `lease-from-ack` in only 2 of 10 runs, and later in 4 of 6. The test of planted defects had therefore been given `LEASEKV_SEQUENCING=0`.

The check was not blind: in the runs that passed, the serving intervals did not overlap. A leader also steps down one election timeout after the sixth unconfirmed round (L6), and writes start rounds.
That ended the old leader's interval 1,006 to 1,167 ms after the cut with sequencing, and 1,204 to 1,334 ms without (three runs each). Its successor began after 1,035 to 1,126 ms.

In the new scenario `late-acks-idle`, only heartbeats start rounds. With the default settings, the intervals overlapped in 10 of 10 runs, by 73 to 189 ms.

That margin was too small: a run on a heavily loaded host missed the defect. Eight further runs overlapped by 68 to 195 ms, and with `fixed-1s` the step-down allows no more than about 200 ms.

The test now uses the `default` profile. It delays the acknowledgements by 2 s, cuts the leader's sends, and then freezes its clocks for `max_clock_pause`, so that a correct lease ends just before the promises.
It takes about 22 s instead of 8 s.

**Two wrong attempts** missed the defect because the leader released. One began the delay directly after it had separated the followers (4 of 9 runs; a stalled commit in the log that was read). The other did not separate them (5 of 16; a handover of a slow leader).
The test now separates them first, and waits until the log has stopped growing for 1.5 s. It sends no payments, because an open hold causes an entry each second.
