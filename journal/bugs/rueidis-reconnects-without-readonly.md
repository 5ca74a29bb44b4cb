# The rueidis example could not read from a restarted follower

Found by a model tester of [the examples' routing](../example-routing.md). After a rolling restart, followers redirected every read to a leader that the application could not reach.

**Cause.** The example sent `READONLY` once for each client, but rueidis replaces a closed idle connection without reporting an error.

**Fix.** Each client may dial only once, so the store opens a new one. go-redis and redis-py send `READONLY` from a hook of each connection, and the Node clients never reconnect.

**Test.** `TestReadOnlyIsSentAgainAfterAnIdleConnectionCloses`. On real processes: the followers answer all reads.

**Cost.** One retry after an idle connection has closed.
