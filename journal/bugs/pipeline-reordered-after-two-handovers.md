# One pipeline got two `MOVED` targets

**Found by** a model tester of the fix of the write order. With a transfer every 0.1 to 1.5 s, rueidis and go-redis returned a `GET` that missed the write before it, without an error.

**Cause.** A follower repeated the first target for the writes of a pipeline, and named the present leader for its reads. A pipeline of equal writes also passed for its own resend. Clients send each target's part concurrently.

**Fix.** Reads get the target of their pipeline on every node, and a refused read of a connection that pipelines writes stops the later writes too. A resend must have the same number of writes and a first write that occurs once.
A pause of the input does not end a pipeline, and a pipeline keeps its error code, because ioredis has one retry queue for each.

**Tests.** `session/refusal_test.go`. The three variants of the tester's script pass.

**Cost.** At that rate of transfers, 3% of the pipelines of rueidis end with an error, and 71% of those of go-redis over 10 Mbit/s.
Keeping unused connections for 10 s instead of 2 s did not lower the first figure, and made slow pipelines much slower.
