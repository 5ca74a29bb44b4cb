# `recover` took an empty node for an unrelated history

**Found by** `TestMachineOnDirectoryOfAnotherHistoryIsRefused`, in 2 of 12 runs, before a release.

**Symptom.** `recover` refused a restored shard, because its log did "not continue" that of a node without a log.

**Cause.** A node reports data while it receives a snapshot, so that `restore` leaves it alone. The comparison of histories read that as data of epoch 0.

**Fix.** Only nodes with a log count as holders of an epoch.

**Test.** `TestEmptyNodeThatReceivesASnapshotHoldsNoEarlierEpoch`.
