# The Node examples rounded a balance above 2^53

Found by a model tester of the clients. A debit returned a remaining balance that was off by one or more.

**Cause.** Both libraries decode integers as doubles.

**Fix.** They decode them as strings. `remaining` is a `bigint` where a number would round it, so callers with ordinary balances need no change. `amount` may be a `bigint`, and an unsafe number is refused.

**Test.** `TestRemainingBalanceIsExact`. On real processes: exact up to 2^63 - 61.

**Cost.** None of its own.
