# A truncated members file stopped a machine

- **Found by** a model tester of outages.
- **Symptom.** `leasekv machine` exited with a JSON error that named no remedy.
- **Cause.** The file is only a copy of what the shards' logs hold, but any failure to decode it was fatal.
- **Fix.** `machine` rebuilds it from the other machines, and `local` from the cluster file. The error of `node --members` says to delete it.
- **Test:** `TestMachineRebuildsATruncatedMembersFile`.
- **Cost.** A machine that the cluster file does not list waits for one that it lists.
- **Rerun on real processes.** The machine becomes ready.
