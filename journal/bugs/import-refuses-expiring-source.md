# An import refused a Redis source whose keys expired while it was read

**Found by** a model tester of import and export.

**Cause.** The type `none` of a hash that had just expired counted as unsupported. A server with paused writes omits expired keys from `SCAN`, but counts them in `DBSIZE`.

**Fix.** Such a hash is omitted, and the scan is compared with the count of keys without a TTL. The final comparison still reports any key that is missing.

**Test.** `TestKeysMayExpireDuringAnImport`.
