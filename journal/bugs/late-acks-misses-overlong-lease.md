# `late-acks` missed a planted overlong lease

With sequencing, the scenario reported the defect `lease-from-ack` in only 2 of 10 runs, and later in 4 of 6. The test of planted defects had therefore been given `LEASEKV_SEQUENCING=0`.

The check was not blind: in the runs that passed, the serving intervals did not overlap. A leader also steps down one election timeout after the sixth unconfirmed round (L6), and writes start rounds.
That ended the old leader's interval 1,006 to 1,167 ms after the cut with sequencing, and 1,204 to 1,334 ms without (three runs each). Its successor began after 1,035 to 1,126 ms.

In the new scenario `late-acks-idle`, only heartbeats start rounds. With the default settings, the intervals overlapped in 10 of 10 runs, by 73 to 189 ms. The test plants the defect there.
