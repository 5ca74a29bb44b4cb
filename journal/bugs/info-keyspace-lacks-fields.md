# The keyspace line of INFO lacked expires and avg_ttl

- **Found by** a model tester of the clients. `INFO` gave `db0:keys=2`, where parsers written for Redis expect three fields.
- **Cause:** the state did not count the keys that have a TTL.
- **Fix:** the expiry schedule keeps their count and the sum of their expiry times, so `INFO` visits no key. The sum is in seconds, because milliseconds could overflow. A constant `avg_ttl=0` was rejected as a false figure.
- **Tests:** `TestInfoCountsExpiringKeys` and `TestKeyStatisticsMatchAScan`. The tester's script passes on real processes.
- **Cost:** two additions for each change of a key with a TTL. No format changes.
