# A short outage of the device made a manifest count as damaged

**Found by** a model developer, as the cost of the [fix for read outages](read-outage-sets-data-aside.md).

**Symptom.** The first three reads of a start failed with `EIO`, and all later ones succeeded. The node began to recover, so its shard of one node stayed down.

**Cause.** Only another block of the same file could show that the device works. The manifest, the stamp file and a small snapshot have one block, and needed no such evidence.

**Fix.** For a file of one block, the first block of another file of the store must be readable between two failures. Otherwise the node exits.

**Tests.** `TestDeviceOutageAtAnyReadCausesNoRecovery` and `TestUnreadableFileOfOneBlockStartsRecovery`. On real processes, the shard serves its data after the same three errors.

**Cost.** One more read after two failed ones.
