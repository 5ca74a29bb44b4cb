# The feed skipped new records of a shard number that was reused during its start

A model checker of [the rules that name histories](feed-skips-records-of-new-history.md) found this on real processes. No release has it.

It paused `leasekv feed` during the scan of a start from `oldest`. Shard 2 was retired meanwhile, and a resize added it again. The consumer then received 205 of 300 writes that followed its start, and reported the others as skipped.

The scan had continued from the retired shard into its successor, so a rule combined the number of the former's `slots-out` with the history of the latter. The scan now discards its events when the record numbers begin again.

A unit test showed a second path: the number is reused between the last scan and the selection of the oldest record. A rule then combined the end of the retired shard with the history of that record. The start now repeats its scan if it has not seen that history.

Test: `TestFeedSkipsNoRecordOfAShardNumberThatIsReusedDuringTheStart`, which fails without either change.

The history of a successor can be below that of the retired shard. An `XREAD` consumer that sends its last ID, as the manual's does, received every write across such reuses, because a node compares that cursor with the retired end for equality.
