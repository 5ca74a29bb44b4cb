# An export failed if a shard was retired during it

**Found by** a model tester of the operator's tools, with `--retire-after=1ms`. The command asked for `--resume`.

**Cause.** It waited for a leader of the retired shard, and took the timeout for a failure.

**Fix.** As in a backup, a shard that fails and has no slots in the newest configuration contributes nothing. The next round finds its slots.

**Test.** `TestExportOutlastsTheRetirementOfAShard`.
