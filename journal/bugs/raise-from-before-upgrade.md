# A raise from before the upgrade is forgotten while its hold is open

**Open.** A model tester of the core found this by reading, and a test of the state confirms it. After the retention, `VOID` of such a raise replies `unknown` and releases nothing, as in 0.4.0. A repeat of the raise then executes again.

Below feature version 5, a raise is stored for the retention only, and its hold does not name it.

No fix can be complete: at the upgrade, the raises from before the last retention are already deleted. Saving the others needs a replicated pass over all request IDs of the shard, which was not attempted.

Test: `TestKnownIssueRaiseFromBeforeTheUpgradeIsForgottenWhileItsHoldIsOpen`.
