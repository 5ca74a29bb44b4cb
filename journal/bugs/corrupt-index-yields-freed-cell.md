# A corrupt index led to a freed record, and the node panicked

**Found by** the simulator: seeds 100244603 at 6cb7fd4 and 100347628 at 4c5548e.

**Symptom.** After a bit flip, a node panicked in `getCell` instead of reporting corrupt memory. No wrong answer was sent, but a leader would have exited without releasing its lease.

**Cause.** The integrity check follows a batch of commands. A corrupt index ignored removals but still answered lookups, so a later command of that batch freed the same cell again.

**Fix.** A corrupt index finds no entry. That covers keys, request IDs, scans and prefetching. Both seeds now end that process with the error for corrupt memory.
The simulator's `checkUnaffectedKeys` took such a miss for an expiry. Like a session, it now discards the lookup if `CheckIntegrity` fails on the corrupted node.

**Test.** `TestCorruptIndexYieldsNoReferenceToAFreedCell`.

**Cost.** One more branch for each lookup, not measured.
