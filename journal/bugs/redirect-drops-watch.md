# A cluster client ran its transaction without its watch

A model tester of the clients moved the leadership between `WATCH` and `EXEC`, and debited the key. ioredis followed the `MOVED` of `EXEC`, and redis-py that of a read. Both then overwrote the debit without an error. Valkey 9.1 gives the same results.

A watch is state of one connection, and the node's replies made the libraries continue on another.

A connection with watches now gets no such reply:

- `EXEC` returns nil in place of `MOVED`, `TRYAGAIN` or `CLUSTERDOWN`. The next `WATCH` gets the redirect, even after `READONLY`, because the retries would otherwise stay on a follower.
- A follower answers its reads of the watched slot, which are linearizable there too.
- Any other `MOVED` or `CLUSTERDOWN` for that slot becomes a retryable error, but only once, because an abandoned watch must not keep a shared connection from the leader.
- The close after a refused write waits for `EXEC`, for up to 3 s from `WATCH`.

Tests: `watch_pin_test.go` in `internal/node/server`.
Cost: A transaction with watches cannot start on a follower while the leader is reachable.

## What remains open

A library that reconnects or changes the node by itself sends a transaction that no server can tell from one without `WATCH`. ioredis does so when the leader stops, when another reply has changed its slot map, and when it retries that error. Its plain client and that of valkey-glide do so after any lost connection. `reconnect_drops_watch` in `test/knownissues` shows it.
