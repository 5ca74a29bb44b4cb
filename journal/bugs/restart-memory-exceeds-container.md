# A start needed several times the memory of a running node

Found by a model tester.

- **Symptom.** A node that ran in 180 MiB peaked at about 600 MiB after a restart, and at 1,400 MiB with `--recover`.
- **Cause.** The load held every entry of the log, the collector doubled that, and a repair encoded all of it as one batch.
- **Fix.** The nodes of a machine together hold at most 1/16 of its memory limit as log, which fits the guard's reserve, and each at least 8 MiB. Older commands are evicted, and read again by batch number when they are applied.
  A repair writes batches of 1 MiB, and stays atomic because the manifest lists their segment last. Applying during the first pass was rejected: later damage decides which snapshot and entries count.
- **Tests.** `TestLoadKeepsAtMostMaxReplaySize`. The storage tests with odd seeds and the simulator evict too. The simulator found that the first version looked for invalidated entries (`TestInvalidatedEntriesMayBeEvicted`).
- **Result.** On real processes that see a limit of 512 MiB, 236 MiB, and 238 MiB with `--recover`. With ample memory, 424 and 409 MiB.
- **Cost and limits.** The part of a log beyond that share is read twice, and three times in a repair. A single batch, such as an earlier release's repair, is still read whole.
