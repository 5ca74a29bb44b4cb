# A follower without log space became the substitute and failed reads

- **Found by** a model tester of the core as a lead, and reproduced by another.
- **Symptom.** A follower on a frozen file system collected 16 MiB of unsynced entries over 76 handovers, and the leader was killed after one more write. Slot maps named that follower, whose reads ended as `TRYAGAIN` in 3 of 3 runs, although three other nodes answered.
- **Cause.** The node refused the relayed entries that its reads needed, but still reported that it could serve reads. Only a node that needed a snapshot withdrew, so the bug needed a lag below the retained log of 2 MiB.
- **Fix.** A node that has refused a relayed commit stops querying until it has log space or that commit. It redirects its reads, and its answers still count.
- **Test:** `TestNodeWithoutSpaceForRelayedEntriesStopsQueryingUntilItsSync`.
- **Cost.** None: the redirected reads could not be answered before the next sync.
- **Rerun on real processes.** Another follower became the substitute and answered, in 3 of 3 runs.
