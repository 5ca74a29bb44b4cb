# The Go client reported refused writes as unknown in a slow handover

Found by a model tester of the rule that a connection executes no write after a refused one. With handovers of over 200 ms, about 250 of 3,000 `Set` calls ended as unknown, although none was executed.

**Cause.** A refusal retires the connection, and a retired connection closes if it is silent. The silence was reset only after a whole batch of replies, so the first refusal discarded the others.

**Fix.** Each reply resets the silence. A retired connection to the node that still leads waits for the reply timeout, because that node may hold the later writes.

**Test.** `TestWritesThatAreRefusedAfterASilenceAreResent` and `TestRefusalsBehindALateRefusalAreAwaited`. On real processes: no error in 3,000 calls.

**Cost.** None.
