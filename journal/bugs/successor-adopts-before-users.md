# A new gateway took connections before it had confirmed its users

**Found by** a model tester of the core. With TLS, authenticated connections got `TRYAGAIN` after SIGUSR2. Five reloads with another machine down gave 134 such replies.

**Cause.** The successor tried once to confirm its users, while its machine's nodes were restarting, and then waited only for a slot map.

**Fix.** It leaves the connections with its predecessor until its users are confirmed too. The same run then had no `TRYAGAIN`. The limit for both waits together remains 3 s, after which it takes the connections and answers `TRYAGAIN`, as any gateway does at its start.

**Test.** `TestSuccessorRequestsTheListenerOnlyWithConfirmedUsers`.

**Open.** A checker reloaded a machine while the other two were down for 11 s. An authenticated connection got `TRYAGAIN` 216 times, and without the reload only successes: `TestKnownIssueSuccessorTakesOverBeforeALateConfirmation`.
The predecessor, also one of 0.4.0, waits only 5 s for the request, so a longer wait needs a handover that the successor repeats. No fix was built.
