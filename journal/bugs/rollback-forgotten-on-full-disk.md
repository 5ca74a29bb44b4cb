# A rollback that was detected on a full disk was forgotten in a reboot

**Found by** the simulator. A node detected a rollback of its volume, failed to start on a full disk, and lost power. It then started as a voter, and was elected without a committed entry.

**Cause.** Only the boot record showed the rollback. Storing that result takes a new manifest, which needs free space.

**Fix.** If the manifest cannot be written after such a rollback, the node removes its stamp file. Every later start treats that as damage, and recovers.
A reboot before the first start, or on a disk that refuses every change, still needs `--recover`.

**Tests.** `TestRollbackDetectedOnFullDiskOutlastsReboot`. On real processes, with full ext4 and XFS volumes, the node recovered after the power loss and its shard served no old value.

**Cost.** The recovery names the missing stamp file as its cause, not the rollback.
