# A write that waited for a segment was missing from the sync metrics

**Found by** a model tester of monitoring.

**Symptom.** A follower's disk stalled under a write of 600 kB. `leasekv_sync_pending_seconds` stayed 0, and no alert was pending.

**Cause.** Only the final disk write was timed, and this one never got that far.

**Fix.** The time runs from `AppendWrite` to its completion.

**Tests.** `TestWriteThatWaitsForSegmentIsPending`. The tester's script passes.

**Cost.** The histogram includes the encoding of large batches.
