# The Go client's timeouts hid a refused secret

Found by a model tester of the clients. After a secret was revoked, errors did not match `ErrAuthentication`.

**Cause.** A failed dial reached a retry timeout only as text, and a context's error not at all.

**Fix.** Both wrap the shard's last handshake failure, until a connection opens. Network errors do not replace it, and a node's connection limit does not count as a refused secret. Requests still wait, because a secret file may be replaced a moment later.

**Test.** `TestTimeoutMatchesTheCauseOfFailedHandshakes`. On real processes: the error matches `ErrAuthentication`.

**Cost.** None of its own.
