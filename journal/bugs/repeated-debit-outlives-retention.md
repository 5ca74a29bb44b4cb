# A repeated debit arrived after the retention

A model tester of the clients suspected it from the code. On real processes with a retention of 1 minute, each of the six clients repeated a debit after 55 s, and its connections were reset for 13 s.
All six charged twice. Without the resets, none did.

**Cause.** The clients bound the last attempt by the start of their own call. That protects one call, but a second call with the same ID gets new deadlines, and does not know when the first began.
Nodes forgot the ID at the very time until which the manual allowed a repeat.

**Fix.** Nodes remember an ID for a grace period beyond the retention: 1 minute, or 4 election timeouts if that is longer. An attempt of the examples executes at most 55 s after the start of its call.
The Go client allowed a `RetryTimeout` of nearly the retention, so it now ends the resending of debits and credits after 50 s, [whatever the timing](debit-outlives-shorter-grace.md).
The sum is the retention field of the log entry, so no format changes, and the IDs that an upgraded leader records are protected at once.

| Rejected option | Reason |
|---|---|
| Tell applications to repeat earlier | A weaker promise |
| Pass the time of the first call | Changes every caller, and needs synchronized clocks after a crash of the application |
| A grace period as long as the retention | Doubles the memory of request IDs |

**Test.** `TestRetentionIsThatOfTheShardPlusTheGraceAndTheGainOfLogTime`, `TestDialRefusesRetryTimeoutThatOutlastsRequestIDs`, `TestDeduplicatedRetryTimeoutEndsOnlyDebits` and `TestNodeDeadlineFollowsDeduplicatedRetryTimeout`.
On real processes all six clients charge once. So does a Go client with a `RetryTimeout` of 90 s that is cut off for 80 s, which charged twice before.

**Cost.** By calculation, request IDs take 1.7% more memory with the default retention, and twice as much with the minimum. A debit of the Go client is resent for at most 50 s.
A Go client of an earlier release with a longer `RetryTimeout` stays exposed until it is rebuilt.
