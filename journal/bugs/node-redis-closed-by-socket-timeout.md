# node-redis does not reconnect after its socketTimeout

**Open. Found by** a model tester of the clients, in whose fault run a stock node-redis 6.4 client failed 923,495 calls and completed 12,698.
After a pause of the leader for 1 s, a cluster client with a `socketTimeout` of 500 ms fails every write with `The client is closed`. a048044 fails too.

**Cause.** The default `reconnectStrategy` returns false for a `SocketTimeoutError`. The cluster client keeps the closed client for that node, and fails its commands without sending them.

**Why no node can prevent it.** A paused or unreachable node sends nothing, and afterwards the client does not connect to it.

**Test.** `node_redis_closed_by_socket_timeout` in test/knownissues. It passes with a `reconnectStrategy`. The node-redis example sets no `socketTimeout`, and replaces its connections itself.
