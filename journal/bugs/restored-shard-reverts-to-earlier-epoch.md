# Directories from before a restore served beside the new epoch

**Found by** a model tester of backup and restore.

**Symptom.** Two nodes went back to their old volumes after `restore --shard`, elected a leader, and hid a debit that the connected third node held.

**Cause.** They dropped that node's messages without drawing a conclusion from them.

**Fix.** A node is suspended once a member shows a started later epoch that does not continue its log. Silence does not end that, or a crash of the member would bring the stale reads back.
`status` and `backup` fail if a member's log has a later epoch than the leader. An epoch from `--start-empty` continues no log either.

A majority that hears neither the member nor [a leader hint of its epoch](whole-shard-reverts-after-restore.md) is in the same state as before the restore, when it had to serve.

**Tests.** `TestLaterEpochAffectsANodeOnlyOnceAMemberHasItsLog`, and the simulator's `revertMajorityAfterRestore`. The tester's script gets `CLUSTERDOWN`.

**Cost.** One node that starts on the directory of an abandoned restore stops its shard until it is emptied.
