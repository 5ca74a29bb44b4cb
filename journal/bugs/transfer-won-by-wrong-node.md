# Another node than the target won a transfer

**Found by** the simulator. A slow leader with one fast link handed over every 6 s, and won again.

**Cause.** It sent the release directly behind its last entries. A near follower relayed the release, which overtook those entries, so the target ignored them and had the shorter log.

**Fix.** The leader waits for the target's acknowledgement if another voter is less than half as far away. On a saturated host, a target whose vote was slow to sync could lose too: see [slow-sync-election-livelock.md](slow-sync-election-livelock.md).

**Tests.** `TestReleaseDoesNotOvertakeTheLastEntries`.

**Cost.** Up to one more round trip in such a handover. A target that pauses for E/10 still loses, by design.
