# After an outage, the archiver never caught up over a slow link

A model tester of the archive restarted the archiver behind 60 MB of records, with 2 MB/s to MinIO. Every attempt to store the next segment timed out, so the archive ended there.

A segment holds up to 64 MiB, and is retried unchanged, but each attempt had 20 s.

An attempt now also gets the time of its upload at 128 KiB/s. The transport still ends a connection that stalls for a minute.

Test: `TestLargeSegmentIsStoredOverASlowLink`.
Cost: A stop of the archiver waits for such an upload.

**Later,** a model tester of the tools saw a segment time out on every attempt over a link near that rate, which bases shared. Each attempt that times out now doubles the timeout, up to 64 times. A stop still waits only for the initial one.
Test: `TestSegmentTimeoutGrowsUntilTheLinkSuffices`.
