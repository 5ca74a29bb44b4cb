# A raise from before the upgrade is forgotten while its hold is open

**Open.** A model tester of the core found this by reading, and a test of the state confirms it. After the retention, `VOID` of such a raise replies `unknown` and releases nothing, as in 0.4.0. A repeat of the raise then executes again.

Below feature version 5, a raise is stored for the retention only, and its hold does not name it.

No fix can be complete: at the upgrade, the raises from before the last retention are already deleted, and their holds keep only a sum.

**Failed attempt.** A prototype on the state alone extended every stored raise in one pass at the upgrade. It was not kept:

- A recent raise was then voided correctly. One that was two hours old at the upgrade still released nothing.
- A recent one was forgotten again once a later raise had postponed the deadline. Its record has only a digest of its key and ID, so it can join neither the list of its hold nor an effect of the feed.
- The pass blocked for 0.5 to 0.8 s with 3 million payments, on busy CPUs. Every node of every shard would do that at the same entry, also without a raise.

Test: `TestKnownIssueRaiseFromBeforeTheUpgradeIsForgottenWhileItsHoldIsOpen`.
