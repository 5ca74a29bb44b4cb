# An export that was killed between its renames refused its repeat

A model tester of the tools found this by reading. The file of the holds existed without that of the keys, and the repeat took it for an earlier export.

The repeat now recognizes that state by the joined keys without the joined holds in `FILE.partial`, and moves the file of the holds back there.

Test: `TestExportIsRepeatableAfterAKillBetweenItsRenames`.
