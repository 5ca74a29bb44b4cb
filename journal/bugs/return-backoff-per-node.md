# Each successor restarted the backoff of returns

**Found by** a model tester of elections and outages. A preferred leader with frozen clocks caused up to 23 elections in 150 s.

**Cause.** Only the leader that started a return doubled its delay, and it ignored the target's stopped clocks.

**Fix.** Every node counts the returns that it observes, and a node with stopped clocks is no target.

**Tests.** `TestEverySuccessorContinuesTheBackoffOfReturns` and `TestLeadershipDoesNotReturnToStoppedClocks`. On real processes there was one election.

**Cost.** A restarted node begins with the shortest delay.
