# A start after a clean stop and a reboot costs one election timeout

- **Found by** a model tester of the core as a lead, and reproduced by another.
- **Symptom.** Five nodes got SIGTERM and lost their files in `/dev/shm`, as in a reboot. The first lease read came 10.1 s after the next start in 4 of 4 runs, against 0.3 to 0.4 s with the files.
- **Cause.** A release is not stored, so each node assumes its promise again. The last leader repeats its release only if a [lock token](../crash-release.md) proves that its process has ended, and a reboot erases the tokens.
- **Failed attempt.** The seal of a clean stop recorded that the leader's process had ended, and the starts took at most 0.3 s. That [permitted stale reads after a rollback](seal-ends-promise-of-rolled-back-voter.md), and was undone.
- **Why it stays open.** After a reboot, nodes on current directories and nodes on rolled-back images of them see the same, until a later member contacts them. Only a wait gives that member time. A release only for shards with several voters was not tried: it would have the same fault when all of them are rolled back.
- **Test:** `reboot_after_clean_stop` in `test/knownissues`, which is expected to fail.
