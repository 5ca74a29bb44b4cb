# A cluster that was restored from an archive served no key

A model tester of slot moves moved a slot and moved it back. `restore --archive` succeeded, and every read got `TRYAGAIN`.

The replayed files kept their slot tables, which a new epoch disables, because the manifest stated no slots.

A base with a slot table makes the manifest state slots, so the restore merges the records into states without one.

Tests: `TestExportsStreamsAndRestoresDuringMoves`.
