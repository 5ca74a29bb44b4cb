# The advice of a refused restore omitted a shard that was down

**Found by** a model tester, as a lead after two concurrent restores with crashes. It was not reproduced on real processes.

**Cause.** One restore can load a shard's seed while another fences the other members. That shard holds data, so the suggested `--shard` list omitted it, but it cannot elect a leader.

**Fix.** The refusal also names the shards that hold data and cannot elect, and refers to `recover`.

**Test.** `TestRefusedRestoreNamesTheShardsThatHoldDataButCannotServe`, which also checks that `recover` accepts that state.

**Cost.** None.
