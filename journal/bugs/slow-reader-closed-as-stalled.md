# A slow reader was closed as stalled

**Found by** a model tester of the commands and limits. A client that read 200 KiB a second got 17 of 400 values.

**Cause.** Progress was measured in the node's buffer, which shrinks only after a third of the socket's buffer is free.

**Fix.** The measure includes the socket's send queue. A client so slow that its kernel opens no window for 3 s cannot be told from a stalled one.

**Tests.** `TestReadingFromTheSendQueueCountsAsProgress`. On real processes all 400 values arrive.

**Cost.** One more system call for each poll of a blocked connection.
