# Lost segments left the archive unrestorable at a lag of 0

A model tester of the archive unmounted its volume for 3 s. No later time could be restored until the next base, and no alert fired.

The archiver recreated its directories below the mount point, and assumed that stored segments persist.

Each new object requires the last segment. If the location has none, the archiver waits, so an unmount leaves no gap. If later ones exist, another archiver has stored them, and this one exits; that also stops one which was paused for longer than the retention.
Otherwise, and when the listing of each minute lacks a segment, the affected bases are taken again, and the lag counts from the start of the process until then.

Tests: `TestWriterWaitsForAnAbsentVolume`, `TestEachLostSegmentRaisesTheLagUntilNewBasesAreStored`, `TestPausedWriterDoesNotRecreateExpiredSegments`.
Cost: One `HEAD` or `stat` a second, and one listing a minute. An archiver whose location was erased waits for a restart, where it began again by itself: it cannot tell that from an unmount.
