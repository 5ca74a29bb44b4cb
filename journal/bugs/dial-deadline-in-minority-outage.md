# Dial with a short deadline failed while a minority was down

**Found by** a model tester of the [comparison of seeds and members](go-client-dial-accepts-foreign-cluster.md).

**Symptom.** Two nodes of five were paused, and were two of three addresses. `Dial` with a deadline of 3 s failed. With a048044 it succeeded after 0.2 s.

**Cause.** The wait of 5 s for silent addresses used up the context, which the following queries for the members and the retention needed.

**Fix.** The wait ends 1 s before the deadline, or after half the remaining time if that is later.

**Tests.** `TestDialStopsWaitingForSilentAddressesBeforeItsDeadline`. On real processes, `Dial` succeeds after 2 s.

**Cost.** With a deadline below 6 s, a slow address has up to 1 s less to answer.
