# The garbage of a restart made a shard refuse debits

Found by a model tester.

- **Symptom.** A follower with 140 MiB of data on a machine of 512 MiB restarted, and its shard answered new debits with `OOM` for up to 130 s.
- **Cause.** The loaded log stayed in the Go heap as garbage, which the memory guard counted as used. Without writes, nothing started a collection.
- **Fix.** Before the guard's level rises, after a load, and every second while memory is short, the node returns its garbage to the kernel and reads the limits again.
  A load also [holds less](restart-memory-exceeds-container.md).
- **Tests.** `TestGarbageIsCollectedBeforeEachMeasure`.
- **Result.** On real processes, no debit was refused in two runs.
- **Cost and limits.** One collection a second on a machine that is low on memory, off the event loop.
