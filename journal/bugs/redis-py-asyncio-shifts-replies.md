# An asyncio pipeline of redis-py with RESP3 returns another command's reply

**Open. Found by** a model tester of the clients. With `protocol=3` and a `socket_timeout`, `DEBIT funded; DEBIT empty` returned two approvals although the node had declined the second.
The leader had paused for 1.3 s, or the program had blocked its event loop for 1.2 s. a048044 fails too.

**Cause.** After a read times out, `ClusterNode.execute_pipeline` of `redis.asyncio` 7.4.0 reads the following replies from the closed connection. The RESP2 parser refuses that.
The RESP3 parser, without hiredis, returns the replies that arrived in the same iteration of the event loop, shifted by one. The retry repeats only the command that timed out, which hides the error.

**Test.** `redis_py_asyncio_shifts_pipeline_replies` in test/knownissues. Its variant `resp2` passes. The redis-py example uses neither asyncio, RESP3 nor pipelines.

## Why no node can prevent it

- In the variant `blocked_loop` the node answers at once. Its replies are in the client's buffers before the timeout, so no later close or delay affects them.
- A read that times out consumes nothing. The next command's read parses the same bytes from the same state, so every encoding that is a valid first reply is also taken as the second.
- The library chooses its parser before it sends `HELLO 3`, so answering in RESP2 changes nothing. Refusing `HELLO 3` fails every call of the programs that use RESP3, which a048044 documents.
