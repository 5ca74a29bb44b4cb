# An import took a hash whose fields had expired for a lost key

**Found by** a checker of the [list of the source's keys](import-succeeds-after-source-loses-keys.md), before its release. With 40,000 hashes whose fields expired within 20 s, `--skip-unsupported` failed with "the source has lost 123 unexpired keys" on Redis 8.8, and likewise on Valkey 9.1. So did every repeat.

**Cause.** `SCAN` and `PTTL` report such a hash as a key without a TTL until the server removes it. It had no field with a TTL left, so it was listed as a supported key that must remain.

**Fix.** The list omits a hash that has no field, or loses one, while it is read.

**Test.** `TestHashWhoseFieldsHaveExpiredIsNotALostKey`.
