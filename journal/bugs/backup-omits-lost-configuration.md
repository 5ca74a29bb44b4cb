# A backup succeeded after every machine had lost the configuration

**Found by** a model checker of [the fix for backups in an outage](backup-omits-configuration-after-outage.md). A restore of that backup has the cluster file's `request_id_retention` instead of the changed one.

**Cause.** A majority without a document was taken for a cluster that never had a configuration group.

**Fix.** The command asks the nodes for evidence of a group: the identity file of the first one, `history/group` in the data directory, or a `GroupEpoch` in a shard's layout. With evidence, it completes the backup and exits with 1. The archiver stores its base and logs an error.

Each supervisor writes `history/group` once for an incarnation, after it has stored a document or when it starts with one. That covers machines without an identity directory.

**Open.** Nodes of 0.4.0 report only the layout. No evidence remains if every machine loses `history/` and its identity directory too, and the group has never changed a layout: `TestKnownIssueBackupSucceedsWithoutEvidenceOfALostConfiguration`.
The remaining files then equal those of a cluster that was never adopted, whose backup must succeed. A record in the shards' logs would need a change of every layout at `init`, and was not tried. The manifest does not record the loss.

**Tests.** `TestBackupReportsALostConfiguration`, `TestBackupReportsALostConfigurationWithoutIdentityFiles`.
