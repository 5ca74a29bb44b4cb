# The refusal for unconfirmed users could make a library drop its watch

**Found by** a model that read the fix of [redirects that drop a watch](redirect-drops-watch.md).

**Cause.** The access check refuses a request before the filters of that fix see it. A read, a queued command or `EXEC` behind a `WATCH` got `CLUSTERDOWN`, after which libraries reconnect, or resend the transaction without its `WATCH`.

**Fix.** On a connection with watches, a read or write gets `TRYAGAIN` instead. A command of the transaction gets `QUEUED`, and `EXEC` returns nil. If a replacement of the gateway comes between them, `EXEC` gets `EXECABORT`.

**Test.** `TestRefusalForUnconfirmedUsersFailsAWatch`. On processes, a `Cluster` of ioredis overwrote a changed key through a gateway, and now gets nil.
