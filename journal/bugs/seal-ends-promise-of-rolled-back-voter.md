# A seal ended the promise of a rolled-back voter

- **Found by** a model tester of the [fix for the start after a reboot](reboot-after-clean-stop-costs-election-timeout.md). No release had that fix.
- **Symptom.** A block-level image was taken of a shard's only voter after a clean stop. The shard then gained two voters and a debit. The node was rolled back with its cluster file, lost its files in `/dev/shm` as in a reboot, and started without `--recover`.
  Although both other voters were reachable, it returned the old balance after 30 ms, acknowledged a debit of it, and held a lease beside the leader's, in 3 of 3 runs. With `--recover`, the current cluster file or an image without a seal, it redirected its reads.
- **Cause.** The seal proved correctly that the old lease had ended. But the promise that a node assumes at its start is also the time in which members outside its stored membership can contact it. The restart check waits only for the peers that it knows.
  The simulator ran the code, and reported nothing.
- **Fix.** The change is undone. Only a lock token ends the promise early. A token implies the same boot, in which the boot record detects a rollback.
- **Test:** `TestSealYieldsNoEarlierLockAfterReboot`.
- **Cost.** A start after a reboot takes one election timeout, as it did before.
- **Rerun on real processes.** No wrong answer in 4 runs, one of them on a seal of the undone build.
