# A follower with a stalled disk grew without limit

Found by a model tester.

- **Symptom.** 300 MB of writes to one key took such a follower to 920 MiB of memory, and to 302 MiB of disk once it resumed.
- **Cause.** The leader measured the bytes in flight within its log in memory, so each compaction reopened the window. Relayed and copied entries had no window at all.
- **Fix.** The window is closed while its start is compacted. A node with 16 MiB of unsynced entries takes no more from appends, relays or probe answers, and still answers heartbeats.
  It withholds rejections until it has space, because each would make the leader send a window again.
- **Tests.** `TestCompactionDoesNotReopenWindow`, `TestFollowerBoundsUnsyncedEntries` and `TestFollowerRequestsRefusedEntriesOnlyAfterItsSync`.
- **Result.** On real processes, 25 MiB of memory with appends and 81 MiB with relays.
- **Cost and limits.** The follower needs a snapshot after a long stall, and cannot answer `READONLY` reads while it is at the limit.
