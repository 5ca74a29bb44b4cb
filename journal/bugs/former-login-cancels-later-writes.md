# A change of any user cancelled the writes of a connection that had changed its login

**Found by** a model tester of the clients, by reading.

**Cause.** An `AUTH` or `RESET` behind unanswered requests marks the connection, so that the next change of users cancels its held writes. The mark outlasted those requests, so a much later write got `TRYAGAIN`.

**Fix.** The mark ends when a request arrives at an empty queue. A connection whose queue never empties keeps it until one change of users.

**Test.** `TestChangeOfAnotherUserCancelsNoWriteOnceThoseOfAFormerLoginHaveEnded`.
