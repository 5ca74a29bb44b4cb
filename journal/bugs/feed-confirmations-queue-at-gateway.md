# Many feed consumers at one gateway timed out in a healthy cluster

A model checker of the fix in [outdated-node-ends-feed](outdated-node-ends-feed.md) ran 250 callers of `FEEDS` at one gateway, with 50 ms of delay between the nodes. Of 288 calls, 52 got `TRYAGAIN` after 20 s, which ends the ledger of the guide of 0.4.0. That release answered all at once.

A gateway forwards one such command at a time, and each now takes a quorum read.

A reply now also answers the equal commands that were waiting before its request was sent. The guide's ledger retries `TRYAGAIN`.

Test: `TestEqualFeedCommandsShareOnlyALaterAttempt`.
