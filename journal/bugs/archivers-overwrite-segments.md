# Two archivers overwrote each other's segments

A model fixer ran two archivers through a proxy that made MinIO ignore `If-None-Match`. Of 63 times, 17 were exported exactly and 46 refused, so no restore was wrong: a chain ends where a segment does not continue the previous one.
But both archivers reported a current archive, and only `archive check` or a restore showed the gap.

The conditional write was the only exclusion.

A writer now also checks for its next segment before it stores it, and exits if that has other content. Such a service is not refused, because one archiver works on it, as in 0.4.0.

**Open.** Two writers that pass the check at the same moment still leave a gap until the next bases. No exclusion is possible without a conditional write or a bound on the time of an upload.

Tests: `TestSecondWriterIsDetectedWithoutConditionalWrites`, `TestKnownIssueRacingWritersLeaveGapsWithoutConditionalWrites`.
Cost: One more HEAD request a second.
