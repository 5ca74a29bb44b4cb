# A leader answered from a record with a flipped bit

**Found by** reading the limits of the state hash, and reproduced by flipping one bit of a real leader through `/proc/PID/mem`.

**Symptom.** A balance of 40 read as 50, and a debit of 45 was approved. A flip in the key made it missing. A flip in a request ID made a repeated debit execute again.

**Cause.** The state hash is incremental, so it changes only with a write, and is compared after the reply.

**Fix.** Each key record and request ID has a 32-bit checksum in memory, which lookups verify. After a mismatch the replica returns no value or result, releases its lease and exits. The next start loads the intact files.
A value over 256 bytes has a second checksum for its header and key. With only one, `EXISTS`, `TTL` and `SCAN` would hash up to 1 MiB for each key.

**What remains.** A bit can flip in the reply after the last check, wherever that check is, so no check in the server closes the gap. Indexes, expiry schedules and consensus variables have no checksum, and none was built:
a flipped index entry can hide a key or a request ID. A flip that makes a record undecodable, or that changes the key of a record that is then moved or swept, panics without a release.

**Tests.** `TestReadDetectsEveryBitFlipInARecord`, `TestCommandsThatUseALargeValueDetectABitFlip` and `TestRepeatedDebitDetectsEveryBitFlipInItsRequest`. The simulator flips a value that its clients read and write, and reports a wrong read without the check.
On real processes, all four flips gave a wrong answer before the fix. With it each gives an error, and the next leader gives the right answer.

**Cost.** No format changes. `BenchmarkResidentSize`, in bytes for each of 1.56 million items:

| Item | Before | After |
|---|---|---|
| Key of 16 bytes, value of 7 digits | 44 | 44 |
| The same with 19 digits, which moves to the next size class | 51 | 59 |
| Request ID | 36-37 | 41 |

A size class is up to 25% larger than the one before. Each lookup computes one XXH64 of the record. On a saturated host that was within the noise of three runs each:
`BenchmarkGet` took 0.75-1.37 us a key before and 0.67-1.28 us after (batches of 16, prefetched), and `BenchmarkDebit` 5.1-7.3 us and 3.8-7.0 us. It was not measured on an idle host.
