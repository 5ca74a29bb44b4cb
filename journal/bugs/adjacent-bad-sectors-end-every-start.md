# Two bad blocks ended a node at every start

**Found by** a model tester of the [fix for read outages](read-outage-sets-data-aside.md), with `EIO` injected into a real process.

**Symptom.** The first 8 KiB of a segment were unreadable. The node exited at every start instead of recovering (P6).

**Cause.** Only block 0, or block 1 in its place, was read to show that the device works.

**Fix.** Blocks at doubling offsets are read until one succeeds.

**Test.** `TestUnreadableFirstBlocksStartRecovery`. On real processes the node recovers, and a read outage still sets nothing aside.

**Cost.** Up to 20 reads before a node exits in an outage. A file in which all of those blocks are bad [still ends every start](unreadable-file-ends-every-start.md).
