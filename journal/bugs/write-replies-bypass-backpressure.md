# Large replies to pipelined writes reset a reading client

**Found by** a model tester. After small replies, a pipeline of 4,000 `GETDEL`s of 100 KiB deleted the keys, and the gateway reset the connection after about 90 values.

**Cause.** A write was weighed by recent replies, so 4,096 were in flight. Unlike that of a read, their reply cannot be discarded and fetched again.

**Fix.** Each stored value that a write can return takes a 32nd of the window, whatever the earlier replies were. A script counts one for each key.

**Tests.** `TestWritesThatReturnValuesWaitForTheirClient`.

**Cost.** One connection has at most 32 scripts or such writes in flight. A script that returns far more than its keys hold is weighed correctly only after the first such reply.
