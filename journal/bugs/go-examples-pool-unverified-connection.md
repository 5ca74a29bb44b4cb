# The Go examples pooled a connection whose incarnation check had failed

**Found by** a model tester of the examples. With a former Valkey at the first address, they returned its stale value.

**Cause.** An error reply to the handshake counted as the answer to the command, so the connection was kept. The other stores closed it, but stayed at that address.

**Fix.** In all five stores, a refused handshake is a failed attempt.

**Test.** `TestServerThatRefusesTheHandshakeIsNotUsed`.
