# A corrected listen host was ignored

Found by a model tester of the operator's tools. After `member cancel`, the stored machine took precedence over `--listen-host`.

The flag applies to a machine without nodes. A different value is refused for one that has only learners.

Test: `TestListenHostChangesOnlyAfterCancel`. The case passes on real processes. No cost.
