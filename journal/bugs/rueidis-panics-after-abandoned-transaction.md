# rueidis panicked after an abandoned transaction

**Found by** a model tester of the [fix for `MULTI`](refused-multi-shifts-replies.md). A program returned from `Dedicated` at the first error of a transaction, without `DISCARD`, and ended with `protocol bug, message handled out of order`.

**Cause.** The library cleans up with `UNSUBSCRIBE` and `PING` before its `DISCARD`. It accepts an error for that `PING` only if the text contains `'ping'`.

**Fix.** The refusal names the command in single quotes.

**Tests.** `TestRueidisSurvivesAnAbandonedTransaction` and `TestRefusalOfATransactionSuitsEachLibrary`.

**Cost.** None.

**Limit.** With `context.Background()` the library does not clean up. The next `Dedicated` call is then still inside the transaction, and is refused until it sends `DISCARD`.
