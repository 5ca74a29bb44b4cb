# `archive check` skipped old segments, and failed beside retention

A model tester of the archive damaged a segment before the first base, and `check` exited with 0. It also failed once while retention deleted a base.

It read only the segments that a base needs, and took a deleted object for a lost one.

It reads the others too, and begins again if it finds problems and a listed base has gone.

Tests: `TestCheckReadsUnneededSegmentsAndOutlastsRetention`.
