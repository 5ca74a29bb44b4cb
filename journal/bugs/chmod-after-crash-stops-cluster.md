# `chmod -R` after a full crash kept every shard down

**Found by** a model tester of outages.

**Symptom.** All machines were killed, and `chmod -R` ran before they started. Every node recovered, so no shard served.

**Cause.** Without a seal, a moved change time counted as a restored copy.

**Fix.** The boot record serves as a seal if it names the manifest that the start finds. Every start replaces the manifest, so the volume has then not run elsewhere, and the record's batch is the last.

**What remains, and why.** After a power loss there is no record. Compare a power loss followed by `chmod -R` with a backup at the same instant, a further write, a power loss, `cp -a` over the original and the same `chmod -R`.
Contents, inodes, birth and modification times and modes are equal, and the change times are those of the `chmod`. If this happens on every node, the peers agree too. Serving after the first would be a stale read after the second,
so letting the voters compare their logs was rejected. The shard waits for `leasekv recover`, which loses nothing.

The label of the directory does not separate the two: `cp -a` restores it, and the second power loss can undo it. The proof holds for any format that writes batches into existing files.
A new inode for each batch would survive `cp -a`, but would put a journal commit before each acknowledgement. It was not built.

**Tests.** `TestAttributeChangesAfterKillCauseNoRecovery` and `TestBootRecordDoesNotCoverRunOnAnotherMachine`. The tester's script passes, and fails if the boot records are deleted.

**Cost.** None.

The expected failure `chmod_after_crash_stops_cluster` in test/knownissues shows what remains.
