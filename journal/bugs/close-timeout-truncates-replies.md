# Replies were discarded 5 s after `QUIT`

**Found by** a model tester of the commands and limits. A client that read 1 MiB a second got about 55 of 141 replies.

**Cause.** The close timeout was absolute.

**Fix.** It restarts while output is transmitted. After `QUIT` or a half-close it begins only when the replies are nearly sent, so the usual limits on unread replies apply until then.

**Tests.** `TestCloseTimeoutRestartsWhileTheClientReads` and `TestCloseTimeoutDoesNotStartBeforeTheRepliesAreTransmitted`. On real processes all 141 replies arrive.

**Cost.** A closing connection can keep its buffers as long as an open one.
