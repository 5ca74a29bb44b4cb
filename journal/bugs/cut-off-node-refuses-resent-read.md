# A cut-off node refused resent reads instead of redirecting them

**Found by** a model tester of the clients. redis-py resent a redirected `GET` and `DEBIT` singly on the same connection, and the `GET` got `TRYAGAIN` until the client gave up. a048044 redirected it.

**Cause.** Without a known leader, the read of a refused write's key was refused at once, before the node could guess a peer.

**Fix.** A node that is cut off, or an isolated leader, redirects that read like any other.

**Tests.** `TestCutOffNodeRedirectsTheResentReadOfARefusedKey`. The tester's script passes.

**Cost.** The read waits 100 ms, like each guessed redirect.
