# The issuer example exited if a freeze met a failover

**Found by** a model tester of the clients. It exited after 0.1 s instead of retrying for 20 s. Nothing was lost.

**Cause.** The [fix of overlapping freezes](issuer-unfreeze-ends-earlier-freeze.md) replaced `SET ... ID` by `EVAL`, which the Go client never resends.

**Fix.** The example repeats its two scripts, which are idempotent, after a lost or uncertain reply.

**Test.** `TestEveryMessageTypeIsAnsweredAfterALostConnection`.
