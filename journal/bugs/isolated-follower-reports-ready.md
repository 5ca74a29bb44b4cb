# An isolated follower stayed ready for an election timeout

**Found by** a model tester of the operator's tools. `/readyz` answered 200 for 9.5 s while `status` said "not caught up".

**Cause.** A follower learned that it lags only from its leader's messages.

**Fix.** It also lags if a heartbeat is overdue by 1.5 s.

**Tests.** `TestLeaderAndFollowersReportLag`.

**Cost.** None. The followers of a [silent leader](failover-makes-all-machines-unready.md) stay ready.
