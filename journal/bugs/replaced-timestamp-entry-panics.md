# A node panicked when a leader replaced an entry without a command

**Found by** the [cluster simulator](../cluster-simulator.md), in one of about 300 seeds. A seed of the first simulator reached it soon afterwards.

**Cause.** After a power loss, a node saves the commands of replaced entries as text. An entry that only resolves a timestamp has none, and storage indexed the last byte of an empty file. Each restart would meet the same entry.

**Fix.** An entry without a command is discarded.

**Test.** `TestReplacedEntryIsSavedOnlyIfItHasACommand`.
