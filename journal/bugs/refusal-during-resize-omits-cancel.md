# Refusals during a waiting resize did not name the remedy

Found by a model tester of the operator's tools. While a resize waited for a dead machine, `drain` and `member move` failed with "starting, without slots", and `recover` advised a restore of the new shard.

They now name `leasekv plan cancel`.

Test: `TestResizeOutlastsItsCommandAndCanBeCancelled`. No cost.
