# The probe for a close made bulk loads fail

**Found by** a model checker of [that probe](gateway-executes-orphaned-writes.md), on processes, before any release had it. The refused writes had not executed.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Eight connections sent 240,000 debits to shards with a round trip of 320 ms. They took 69 s instead of 30 s, and 14,993 got `TRYAGAIN` | The wait behind other clients started a probe, which withdrew the session's writes from the router, again and again | Only a wait in an outage starts one: the leader has failed, or has been suspected for 0.5 s. The load took 29 s, without an error | `TestWaitForABusyShardStartsNoProbe` |
| Two shards failed, and one returned after a second. 5,923 of its 15,000 writes got `TRYAGAIN` | They waited for the first request, whose shard stayed down, and shared its timeout | The end of a probe applies the rule for any wait behind earlier requests: it counts only if the write's own shard has failed. All succeeded | `TestCloseProbeBehindAFailedShardTakesNoTimeFromAnother` |
| A second checker sent debits on four connections at a round trip of 800 ms. In 25 s one executed 60,000, and the others 7 each. With disk operations of 400 ms, all executed 124,000 in 40 s instead of 213,000 | Such a shard is silent for over 0.7 s before each reply. A probe ended after another session had filled the connection, and the next began before the writes were sent | A silent leader starts no probe within a minute of the session's last one; a failed leader still does. Each connection executed at least 17,000 in 40 s, and with the slow disks all executed 212,000 | `TestSlowShardStartsOneProbeInEachInterval` |

**Cost.** A close behind a full socket is found only by the next replies if the shard is merely busy, as in 0.4.0. On a shard whose replies are over 0.7 s apart, each connection can lose a few commits to a probe at its start, and then once a minute.
No write is sent later than 50 s after its arrival, so the second fix does not help with a retry timeout of 50 s.
