# A lasting refusal failed calls of Jedis and StackExchange.Redis

**Found by** model testers, with models of both libraries. The libraries themselves are untested. When the leadership returned after 1 s, 1,465 of 8,187 calls of StackExchange.Redis failed. Jedis spent all five attempts on pooled connections that a node had closed.

**Causes.** `HELLO` in upper case selected the rules of rueidis, although the library then named itself. And a connection that had refused a write executed no other until the node closed it.

**Fix.** The signs of a library are ranked, and any `CLIENT SETINFO` outranks the letter case of a command. Only `CLIENT TRACKING ON OPTIN` still selects rueidis under an unknown name, because a program can rename that library.

The lasting refusal keeps the order of a pipeline that a library resends. Jedis resends no pipeline, and StackExchange.Redis resends each request separately.
Their connections therefore resume writes once the refused pipeline has ended, and stay open. Closing earlier would have suited only StackExchange.Redis.

**Tests.** `TestOtherLibrariesAreNotTreatedAsRueidis` and `TestWritesResumeOnAPooledConnectionAfterTheRefusedPipeline`. On real processes, none of 23,889 calls failed in three scenarios, and no pooled connection was closed.

**Cost.** If a small pipeline of these libraries stalls exactly between two commands while the leadership returns, its first part fails and its second executes. The caller sees the errors.
No rule of a node can prevent only that: the same bytes at the same times are also two separate calls on a pooled connection, and a retransmitted segment acknowledges the refusal as a new one would.
Refusing the second part therefore refuses those calls, which is the bug above.

**Other rules.** Each use of a library rule was disabled in turn. No test needed the one that spared go-redis a close during a pipeline of reads that had been arriving for 3 s, so it was removed.
