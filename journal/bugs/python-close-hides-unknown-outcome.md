# The redis-py example hid an unknown outcome at a shutdown

Found by a model tester of the clients. After `close`, debits that were then applied raised `ValueError`.

**Cause.** `debit` converted only two exception classes, and `close` closed sockets that other threads were reading. The Go examples likewise did not mark a malformed reply as unknown.

**Fix.** Every exception but a reply that settles the debit becomes `UnknownOutcomeError`, and each attempt closes its own socket.

**Test.** `TestCloseLeavesAPendingDebitUnknown`. On real processes: none of 10 debits raised another error.

**Cost.** None of its own.
