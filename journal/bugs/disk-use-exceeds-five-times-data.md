# A bulk overwrite took up to 7.5 times the data on disk

Found by a model tester.

- **Symptom.** Pipelined overwrites of 48 MiB filled a disk of the documented size.
- **Cause.** A snapshot wrote one chunk of 256 KiB at a time while log batches held megabytes, and nothing slowed the writes. The log that was written during a snapshot did not count toward the next.
- **Fix.** A snapshot that is behind its pace encodes more in each step, and writes up to 32 chunks in a job. If the leader's log still outgrows it, writes are throttled.
  The log counts from the snapshot's start. That left 103 MiB for 20 MiB of data, where partly used segments weigh most, so the random part of the threshold shrinks near that size.
- **Tests.** `TestSnapshotKeepsPaceWithBulkOverwrite` and `TestOverdueSnapshotThrottlesWrites`.
- **Result.** On real processes, 4.3 times with 48 MiB of data, 4.1 times with 10 ms of disk latency, and 95 MiB with 20 MiB of data.
- **Cost and limits.** About a quarter more snapshots, by calculation. One that is behind holds up to 10 MiB, and encodes up to 1 MiB in a step of the event loop.
  Followers are not throttled: delaying their log writes would delay votes and promises.
