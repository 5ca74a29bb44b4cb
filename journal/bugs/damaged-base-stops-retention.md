# One damaged base stopped all retention

A model tester of the archive truncated the oldest base. The archiver deleted nothing from then on, so its volume would fill. Release 0.4.0 did not have this fault.

To follow slot moves, retention reads the header of each base, and it ended at the first error.

An unreadable base now replaces no other, and is deleted once newer ones cover every slot for the whole retention. Until then, it is logged.

Test: `TestDamagedBaseDoesNotStopRetention`.
