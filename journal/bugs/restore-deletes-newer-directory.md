# A new epoch destroyed the log that it replaced

**Found by** a model tester of backup and restore.

**Symptom.** `restore --shard` ran while the volumes of the shard were not mounted. Each volume that came back took the restored snapshot, and the writes made after the backup were beyond reach.

**Cause.** Storage handled a snapshot of another epoch like any other: it deleted the previous snapshot and recycled the segments. Within an epoch the new snapshot includes them. Across epochs it need not.

**Fix.** The batch that adopts such a snapshot starts a new segment. The earlier segments and their snapshot are then a complete log, and are renamed to `replaced-EPOCH-ID-*`.
The manifest that unlists them holds the renames until they are durable. After an earlier crash, the replay finds the batch and does the same. docs/backup.md has the way back.

Rejected: the flag that sets all unlisted files aside after a repair. It would include spare segments, whose old batches leave a gap before the log, so that the set would not load whole.

**Tests.** `TestReplacedLogSurvivesCrashAtEveryOperation` loads the kept files after two epochs with a crash at each disk operation. `TestReplacedLogCanBeBroughtBack` follows the documented steps on real processes. The tester's script passes.

**Cost.** Each `restore` or `recover` leaves one copy of the old data on each node until an operator deletes it. A manifest with pending renames has version 4.
