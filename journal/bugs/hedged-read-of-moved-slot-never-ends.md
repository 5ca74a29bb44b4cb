# A read of the Go client never ended after a slot move

**Found by** a model tester, whose clients once did not finish after resizes with restarts and wiped machines. Two reruns were clean. One of twelve further runs hung, and its goroutine dump showed a `GET` that no router held.

**Cause.** All copies of an overdue read share a hedge ID, and a router drops a request whose ID is not in its ledger. A read whose slot had moved took that ID to the router of the next shard, which dropped it without a result or a timeout.
With an equal ID in that ledger, it would have ended another read's wait in the same way. Gateways build a new request, and were not affected.

**Fix.** A request loses its hedge ID when it leaves a router.

**Test.** `TestHedgedReadIsAnsweredByTheNextOwnerOfItsSlot`.

**Cost.** None.
