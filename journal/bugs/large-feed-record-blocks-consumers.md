# One transaction made a record that no consumer could read

A model tester of the feed sent 1,250 `HINCRBY` on a hash of 2,000 fields. `leasekv feed` hung without a message, and a gateway refused `XREAD`.

Each step records the whole hash. The 16 MiB that a transaction may copy became 68 MB of JSON, above the limit of a reply, and the client retried forever.

If a record's hashes could exceed 32 MiB of text, they are sent in their stored encoding, in base64. `FollowFeed` ends when its retries end with a protocol error.
Recording only a key's last value was rejected: it changes what a log entry does, and helps neither stored records nor a transaction on many hashes.

Tests: `TestRecordWithTheLargestHashesIsReadable`.
Cost: Consumers of `fields` must decode `packed_fields_base64` in such a record. The Go client does.
