# An upgrade took ordinary keys for an edited shard count

**Found by** a model tester of upgrades.

**Symptom.** A directory of the first release held `card:00:limit:cash` to `card:99:limit:cash`. The new build refused it with an unchanged cluster file, and the old build could not read it any more.

**Cause.** Such a directory does not record `shard_count`, so a lowered count is inferred from keys that have only low slots. The test took slots for independent. CRC-16 is linear, and for this pattern the highest bit is constant.

**Fix.** A key counts as evidence only if a crossover with another key of its length has a high slot. Keys that a shard boundary selected have such crossovers, and those of a pattern do not.
Hash tags that were chosen by slot are the same data as after an edit, so for them the error names `--confirm-shard-count`. A key outside the shard's range is always refused. A mere warning was rejected, because a lowered count hides keys.

**Tests.** `TestKeyPatternWithNarrowSlotsIsAccepted`. `TestKeySlotsRevealOtherShardCounts` still detects each edit. The tester's script passes.

**Cost.** Fewer keys count as evidence, which a threshold of 1e-9 instead of 1e-18 makes up for. A refusal still comes after the directory is converted, but an undone edit or the flag always ends it.
