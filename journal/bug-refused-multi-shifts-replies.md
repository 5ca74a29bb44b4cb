# A refused `MULTI` shifted the replies of go-redis

**Found by** a model tester of the clients, without any fault. One goroutine called `TxPipelined` of go-redis 9.18.0, and others that shared its client got the replies to earlier requests.
A debit was charged, but returned `ERR`.

**Cause.** The node answered `MULTI` with an error. The library then reads no further reply, and reuses the connection if the others have not arrived yet, as after a request of several TCP segments.

**Fix.** `MULTI` returns `OK`. The commands behind it get errors and `EXEC` gets `EXECABORT`, as before. That is how Redis aborts a transaction, so libraries read every reply.

**Test.** `TestRefusedFeaturesExecuteNothing`. On real processes, the tester's script failed 3 of 3 runs before and none of 3 after. With the fix it also passes with go-redis 9.7.3.

**Cost.** A program learns of the refusal at its first command instead of at `MULTI`.
