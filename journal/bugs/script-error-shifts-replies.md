# A script's error gave later clients each other's replies

**Found by** a model tester. After a script had returned the error `QUORUM END` through a gateway, every later script on that shared connection got the reply to the next one, also across users.

**Cause.** That text is a marker of the protocol, and the list of reserved error codes lacked it. The router took it for a marker on any connection.

**Fix.** A node prefixes each error of a script whose encoded frame `unordered.IsMarker` recognizes. The router accepts no quorum marker on a connection for writes, which also covers nodes of 0.4.0.

**Tests.** `TestErrorOfAScriptIsNoMarker`, `TestErrorOfAWriteIsNoQuorumMarker` and `TestEveryCommandHasTheReplyOfANode`.
