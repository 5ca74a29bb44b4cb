# One reset of a connection to S3 failed a restore

A model tester of the archive cut one response of MinIO in its body. `export` failed with "it is truncated", and `archive check` reported an intact base as a problem. A restore reads up to 21,600 segments.

minio-go repeats a request only until the response's header has arrived.

A download now requests the rest of the same object, and a listing continues after its last name. Three requests in a row without progress end either.
By reading, `confirmBase` also reported a segment as missing if the archiver stored it between a read and a listing. It now reads that segment again.

Tests: `TestInterruptedDownloadIsContinued`, `TestInterruptedListingIsContinued`, `TestSegmentThatIsStoredDuringARestoreIsNotReportedAsMissing`.
