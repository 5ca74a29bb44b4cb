# A healthy shard refuses or drops a bulk load

## Parsing writes that cannot start

On saturated CPUs, 1,500 clients with deep pipelines had almost none answered. With three nodes and three busy loops on one CPU, that repeated in two of two runs.
One iteration parsed 32 KiB from each of up to 128 connections, about 150,000 writes, although the window admitted none. The leader was silent for seconds, and lost its term.
While 16 connections are throttled, a node now parses 16 requests ahead, as it did only when memory was scarce. The same run then answered all 1,500 (one run).

## A closed window with nothing in flight

Loads of 5 million keys got `TRYAGAIN` and a closed connection on single shards, without an election. A throttled write is refused after `request_timeout` without progress, and only commits and applies counted.
A majority that applies slowly, or an overdue snapshot, closes the window while nothing awaits its commit, so a working shard looked stalled. Both now count as progress.
Two tests of the replica fail without that. The cause was found by reading: the refusal itself did not recur in one load on eight shards, so another cause is possible.
