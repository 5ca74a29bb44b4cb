# An isolated follower stayed ready for an election timeout

**Found by** a model tester of the operator's tools. `/readyz` answered 200 for 9.5 s while `status` said "not caught up".

**Cause.** A follower learned that it lags only from its leader's messages.

**Fix.** It also lags if a heartbeat is overdue by 1.5 s.

**Tests.** `TestLeaderAndFollowersReportLag`.

**Cost.** The followers of a dead or paused leader are not ready either, since they cannot tell the difference.
