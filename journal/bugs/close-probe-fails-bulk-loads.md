# The probe for a close made bulk loads fail

**Found by** a model checker of [that probe](gateway-executes-orphaned-writes.md), on processes, before any release had it. The refused writes had not executed.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Eight connections sent 240,000 debits to shards with a round trip of 320 ms. They took 69 s instead of 30 s, and 14,993 got `TRYAGAIN` | The wait behind other clients started a probe, which withdrew the session's writes from the router, again and again | Only a wait in an outage starts one: the leader has failed, or has been suspected for 0.5 s. The load took 29 s, without an error | `TestWaitForABusyShardStartsNoProbe` |
| Two shards failed, and one returned after a second. 5,923 of its 15,000 writes got `TRYAGAIN` | They waited for the first request, whose shard stayed down, and shared its timeout | The end of a probe applies the rule for any wait behind earlier requests: it counts only if the write's own shard has failed. All succeeded | `TestCloseProbeBehindAFailedShardTakesNoTimeFromAnother` |

**Cost.** A close behind a full socket is found only by the next replies if the shard is merely busy, as in 0.4.0. A shard whose replies are over 0.7 s apart still starts a probe each time.
No write is sent later than 50 s after its arrival, so the second fix does not help with a retry timeout of 50 s.
