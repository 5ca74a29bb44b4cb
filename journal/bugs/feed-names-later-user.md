# A gateway attributed a request to the wrong user

**Found by** a model tester. A write with `AUTH` or `RESET` pipelined behind it had the later user, or `default`, in the feed. The audit log did not name the user whose `HOLDS` a node had refused.

**Cause.** The user was read from the connection when the write was sent, and was never sent with a read.

**Fix.** A request stores its user when it is parsed. The gateway also announces it before a read whose rules the node checks. A write whose connection has changed its user bypasses the local service.

**Tests.** `TestRequestKeepsTheUserOfItsArrival` and `TestRulesCoverAllKeysOfAPayment`.
