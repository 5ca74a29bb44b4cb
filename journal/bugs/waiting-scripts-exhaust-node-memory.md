# Waiting scripts take gigabytes of a leader's memory

**Found by** a model tester of limits. 3,000 scripts on a value of 1 MB took 2 GiB.

**Cause.** A script copied its keys before it waited for the background worker, and kept the copies until its reply.

**Fix.** It copies them only when it can run, and drops them at its proposal. A result that awaits its proposal counts as a client buffer. If its entry is dropped from the log, the script runs again.

**Test.** `TestWaitingScriptsKeepNoCopiesOfTheirKeys` and `TestScriptRunsAgainAfterItsEffectsWereDropped`.
