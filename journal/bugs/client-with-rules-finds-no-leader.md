# A Go client with access rules never found a new leader

Found by the audit's client with rules. After one failover, every write of that shard failed with `RetryTimeout` until the end of the run.

**Cause.** A router adopts a leader once that has answered `EXISTS leasekv-probe:N`. The rules of the user refused it, and `NOPERM` counted as "not the leader".
The tests of rules had no change of leader, and the tests of failover had no rules.

**Fix.** `EXISTS` of one such key needs no rule. A change in the client would not have reached programs with the client of 0.3.0, which send the same probe.

**Test.** `TestClientWithRulesFindsTheNextLeader`.

**Cost.** Any user can learn whether a key with that prefix exists.
