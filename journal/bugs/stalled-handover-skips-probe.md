# A leader with a stalled disk handed over without the disk probe

**Found by** the simulator, in one of two million seeds of an unreleased build.

**Symptom.** The leader's disk stalled, and about 2 s later so did the followers'. The leader released its lease although no election could succeed, so the shard had no leader while the stall lasted.

**Cause.** The handover of a [slow leader](../slow-leaders.md) skips the [disk probe](../disk-probe.md) to save a slow round trip, and relies on latencies reported earlier. It also did so for a stalled disk, which does not delay the probe.

**Fix.** A handover for a stalled disk has normal urgency, so a majority must sync a new entry first.

**Test.** `TestLeaderWithStalledDiskKeepsLeaseIfAllDisksStallAtHandover` fails at a048044. With three real nodes, the followers' disks were stalled 2.0 to 2.35 s after the leader's.
At a048044 the leader stepped down without a successor in 5 of 5 runs, and with the fix in none of 5. Both builds still answered a `GET` 5 s later, and both handed over if the followers' disks worked.

**Cost.** One more entry, and its round trip and sync, in such a handover. A disk that stalls after the probe still fails the election.
