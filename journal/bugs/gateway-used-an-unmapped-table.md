# A gateway used a table that it had unmapped

**Found by** 256 shards on one host, whose nodes [reconnected to their service every second](service-refused-the-101st-node.md). Three of five gateways ended with SIGSEGV within 4 s.

**Cause.** A loop adds its reads to a table's shared counters at the end of the iteration. A task in between could remove the table, and the last loop to do so unmaps it. So any leader that exited under reads could end its gateway. No answer was wrong.

**Fix.** The removal reports the reads, and takes the table off that list. `TestRemovedTableIsNotUsedAtTheEndOfItsIteration` covers it.
