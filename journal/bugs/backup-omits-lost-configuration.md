# A backup succeeded after every machine had lost the configuration

**Found by** a model checker of [the fix for backups in an outage](backup-omits-configuration-after-outage.md). A restore of that backup has the cluster file's `request_id_retention` instead of the changed one.

**Cause.** A majority without a document was taken for a cluster that never had a configuration group.

**First fix.** The command asked the nodes for evidence of a group: the identity file of the first one, `history/group` in the data directory, or a `GroupEpoch` in a shard's layout.
None remained if every machine lost `history/` and its identity directory too. The files then equalled those of a cluster that was never adopted, whose backup had to succeed.

**Fix.** [Every supervised cluster needs a group](../removed-modes.md), so a missing document is the evidence. The command completes the backup and exits with 1. The archiver stores its base and logs an error.

**Test.** `TestBackupReportsALostConfiguration`.
