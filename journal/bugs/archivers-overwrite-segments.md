# Two archivers overwrote each other's segments

A model fixer ran two archivers through a proxy that made MinIO ignore `If-None-Match`. Of 63 times, 17 were exported exactly and 46 refused, so no restore was wrong: a chain ends where a segment does not continue the previous one.
But both archivers reported a current archive, and only `archive check` or a restore showed the gap.

The conditional write was the only exclusion.

A writer now also checks for its next segment before it stores it, and exits if that has other content. Such a service is not refused, because one archiver works on it, as in 0.4.0.

Two writers that pass the check at the same moment still leave a gap. No exclusion is possible without a conditional write or a bound on the time of an upload.
The surviving archiver did not notice it, so the gap lasted until the next regular bases, at a low lag.

An archiver now creates one object twice at its start. If that succeeds, it follows the stored headers from its last bases each minute, with the code of a restore, and reads them again if the listing shows another ETag.
A gap is then treated like a [lost segment](archiver-ignores-lost-segments.md): the lag rises, and new bases end it. A record of its own uploads would not do, because the survivor may restart before its next check.

On real processes, a proxy before MinIO let a second archiver replace a segment 3 s late. Before the fix, the latest time was still unrestorable after 70 s, at a lag below 2 s. Now it is restorable again after the next check.

Limit: as with a lost segment, the lag shows the gap only at that check, and the times between the segment and the new bases cannot be restored.

Tests: `TestSecondWriterIsDetectedWithoutConditionalWrites`, `TestOverwrittenSegmentRaisesTheLagUntilNewBasesAreStored`, `TestAuditReadsEachSegmentOnceAndOnlyWithoutConditionalWrites`, `TestKnownIssueRacingWritersLeaveGapsWithoutConditionalWrites`.
Cost: One more HEAD request a second, and three requests at the start. Only on a service that overwrites: a GET for each segment, again after a restart for those since the last bases, and a second listing a minute.
