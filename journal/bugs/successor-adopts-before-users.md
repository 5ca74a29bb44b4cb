# A new gateway took connections before it had confirmed its users

**Found by** a model tester of the core. With TLS, authenticated connections got `TRYAGAIN` after SIGUSR2. Five reloads with another machine down gave 134 such replies.

**Cause.** The successor tried once to confirm its users, while its machine's nodes were restarting, and then waited only for a slot map.

**Fix.** It leaves the connections with its predecessor until its users are confirmed too. The same run then had no `TRYAGAIN`. The limit for both waits together remains 3 s, after which it takes the connections and answers `TRYAGAIN`, as any gateway does at its start.

**Test.** `TestSuccessorRequestsTheListenerOnlyWithConfirmedUsers`.
