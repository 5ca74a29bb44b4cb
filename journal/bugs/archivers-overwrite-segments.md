# Two archivers overwrote each other's segments

A model fixer ran two archivers through a proxy that made MinIO ignore `If-None-Match`. Of 63 times, 17 were exported exactly and 46 refused, so no restore was wrong: a chain ends where a segment does not continue the previous one.
But both archivers reported a current archive, and only `archive check` or a restore showed the gap.

The conditional write was the only exclusion.

No exclusion is possible without a conditional write or a bound on the time of an upload. Release 0.5.0 (a0636d5d) coped with such a service: a HEAD request before each segment, and an audit that read the segments back each minute and ended a gap with new bases. That took 115 lines, and still lost up to a minute of restorable times.

The archiver now creates one temporary object twice at its start, and exits if the second attempt succeeds. The name is random: with 0.5.0's fixed name, a concurrent probe could delete the object between the attempts.

A related fault: minio-go's `PutObject` sends `If-None-Match` with `CreateMultipartUpload`, but S3 evaluates it at `CompleteMultipartUpload`. A bucket policy that requires the header therefore refused every base. Bases now use the library's separate multipart calls. A proxy before MinIO modelled that policy; AWS itself was not run.

Tests: `TestArchiverRefusesAStoreWithoutConditionalWrites`, `TestMultipartUploadIsConditionalAtItsCompletion`, `TestStoresKeepOneContract`.
