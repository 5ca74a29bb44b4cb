# Two failed reads at a start set an intact snapshot aside

**Found by** a model tester of the fix for bad sectors, with `EIO` injected into a real process.

**Symptom.** Two reads of the snapshot failed, and all later ones succeeded. The node renamed the file to `damaged-*` and recovered, so its shard of one node stayed down without its data. The previous release exits and then starts.

**Cause.** The blocks that were read again before the device returned counted as bad sectors, because the later blocks were readable.

**Fix.** A block is damaged only if it fails both before and after a successful read of another block of its file. If the reads of other blocks fail too, the node exits.

**Test.** `TestReadOutageOfAnyLengthCausesNoRecovery`.

**Cost.** Two more reads for a bad block. A file of one block has no other to read, so [another file is read](device-outage-damages-small-file.md).
