# The archive restored an old state after its clock was corrected

A model tester of the archive suspected this from the code, and a unit test confirmed it.

After the archiver's clock had been ahead, a restore stopped at the first segment with a later time, and `latest` preferred a base from the future.

When the clock goes back by over a second, each shard gets a new base. A shard's bases rank by their first segment, and a chain is complete up to its last time instead of its highest.

Tests: `TestArchiveRecoversFromAWriterClockThatWasAhead`.
Cost: Times between the step and the new bases remain subject to the clock's error.
