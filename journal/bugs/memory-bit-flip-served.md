# A leader answered from a record with a flipped bit

**Found by** reading the limits of the state hash, and reproduced by flipping one bit of a real leader through `/proc/PID/mem`.

**Symptom.** A balance of 40 read as 50, and a debit of 45 was approved. A flip in the key made it missing. A flip in a request ID made a repeated debit execute again.

**Cause.** The state hash is incremental, so it changes only with a write, and is compared after the reply.

**Fix.** Each key record and request ID has a 32-bit checksum in memory, which lookups verify. After a mismatch the replica returns no value or result, releases its lease and exits. The next start loads the intact files.
A value over 256 bytes has a second checksum for its header and key. With only one, `EXISTS`, `TTL` and `SCAN` would hash up to 1 MiB for each key.

**Indexes and expiry.** A record's checksum cannot show that a lookup missed the record. On a real leader, one flipped bit in an index entry made a key read as missing, and another charged a debit twice.

| Variable | Check |
|---|---|
| Index entry, empty or not | A parity bit, taken from the hash. A probe, an insertion, a removal and a split verify each entry that they interpret, so none can bury a flip before a later probe |
| The record that an entry leads to | It must have the entry's hash |
| Directory pointer, cohort of request IDs, expiry group | A checksum |
| Hash seed, log time, depth and segment size of an index, bounds of a request queue, next expiry | A copy. An update keeps a difference |
| Key count | Live and expired keys must add up to the cells |

A probe can miss an existing entry only if that entry, or one between its home and it, has changed, and the probe reads the first such entry. A checksum for each segment would also catch two flips in one word, but every new debit is a miss,
and would read 16 KiB. An undecodable record now also releases the lease instead of panicking.

**What remains, and why.** Take the last instruction that checks a reply. A bit that flips after it, in the buffer, a register or the kernel's copy, gives a run in which the node executes the same instructions as in a run without the flip.
The same holds for a request before its first check. A later check only moves that point. Only the client can close the gap, and RESP has no checksum. A checksum over waiting replies would narrow it for slow readers; it was not built,
because any other reply is written within the iteration that produced it. Consensus variables, Go's pointers and stacks, and two flips in one index entry are unchecked too: that needs ECC memory, or a comparison of each reply between replicas, which a lease read exists to avoid.
`reply_buffer_bit_flip` in test/knownissues shows the remainder.

**Tests.** `TestReadDetectsEveryBitFlipInARecord`, `TestCommandsThatUseALargeValueDetectABitFlip` and `TestRepeatedDebitDetectsEveryBitFlipInItsRequest`. The simulator flips a value that its clients read and write, and reports a wrong read without the check.
`TestLookupDetectsEveryBitFlipOnItsPath`, `TestChangesOfAnIndexDoNotHideABitFlip` and `TestBitFlipInExpiryScheduleCausesNoWrongKeyCount` cover the table, and the simulator flips the variables of a lookup before it repeats a credit.
On real processes, all six flips gave a wrong answer before the fix. With it each gives an error, and the next leader gives the right answer.

**Cost.** No format changes. `BenchmarkResidentSize`, in bytes for each of 1.56 million items:

| Item | Before | After |
|---|---|---|
| Key of 16 bytes, value of 7 digits | 44 | 44 |
| The same with 19 digits, which moves to the next size class | 51 | 59 |
| Request ID | 36-37 | 41 |

A size class is up to 25% larger than the one before. Each lookup computes one XXH64 of the record. On a saturated host that was within the noise of three runs each:
`BenchmarkGet` took 0.75-1.37 us a key before and 0.67-1.28 us after (batches of 16, prefetched), and `BenchmarkDebit` 5.1-7.3 us and 3.8-7.0 us. It was not measured on an idle host.

The checks of indexes and expiry add no memory for each item. In three alternating runs on a shared host, `BenchmarkGet` took 178-229 ns a key before them and 192-225 ns after, `BenchmarkDebit` 1.31-1.89 us and 1.56-2.00 us,
and `BenchmarkRestore` 274-368 ms and 331-436 ms. The hash has 29 bits instead of 30, so 0.3% instead of 0.15% of the lookups in that shard meet another key's record.
