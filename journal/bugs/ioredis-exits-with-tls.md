# The ioredis example ended its process once TLS was configured

Found by a model tester of the client fixes, who added ioredis's `tls`, `username` and `password` options to the example. The process exited with `ERR_INVALID_HANDLE_TYPE` 20 s after its first debit.

**Cause.** The timer that replaces a write connection called `resetAndDestroy`, which throws for a TLS socket.

**Fix.** `resetSocket` leaves a TLS socket to the library's own close.

**Test.** `TestResetSocketAcceptsATLSSocket`. On a real TLS cluster, the ioredis, node-redis and redis-py examples outlast the replacement.

**Cost.** Over TLS only `CLIENT DEADLINE` stops a late retransmission of a debit, and nodes of a048044 lack it.
