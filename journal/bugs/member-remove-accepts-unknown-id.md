# `member remove` succeeded for an ID that no node ever had

**Found by** a model tester of the fix for [repeated commands](repeated-command-does-not-resume.md). A mistyped ID gave a notice and exit status 0.

**Cause.** Any absent ID below a shard's highest counted as removed, but the numbering has gaps.

**Fix.** `remove` and `replace` accept an absent node only if a shard's log records it as a former voter. Nodes report those in their status.

**Tests.** `TestRemoveAcceptsAFormerVoterButNoUnusedID`, on real processes.

**Cost.** Repeating the completed removal of a learner, or one that a leader of an older build made, fails with "not a member", as in a048044.
