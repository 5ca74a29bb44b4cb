# With `fast`, the holders of a long uncommitted tail handed over forever

**Found by** the simulator, as a late catch-up in seed 1000810100893 at 5b8e4fbc. The shard had 25 elections in four election timeouts, and no commit.

A new leader's first append of up to 256 KiB precedes its heartbeats. If that append took over a quarter of the promise, its receivers seemed unreachable, although they answered another holder's check.
The leader released to that holder, and the receivers ignored the append of a released term. Each successor did the same, so no entry ever arrived. With `fast`, links of 500 KB/s sufficed.

A takeover after a handover now derives that limit from the longest promise. **Cost:** with `fast`, a successor that really lacks a majority is replaced after 1 s, the limit of any takeover, instead of 0.25 s.
`TestHoldersOfALongTailDoNotHandOverForever` fails without the fix.

## Narrower links

The cycle remained if one append outlasted the promise with `fast` (200 KB/s), or E/4 with the default timing (75 KB/s). A leader likewise stepped down during each copy of a snapshot whose chunks outlasted its limits.

| Cause | Fix |
|---|---|
| Until a message has arrived, a narrow link looks like a broken one, and the limits for a stalled commit, a takeover and the quorum were fixed | After two takeovers without a commit, a long tail counts as a copy, like a snapshot: deliveries count as answers, and slowness causes no handover. Each further failure doubles the limits, up to 30 s |
| A follower dropped a chunk that arrived after its promise had expired, and an incomplete snapshot after E | It takes chunks from the leader of its term until a release, and keeps them for at least 30 s |

These are the simulator's seconds until the commit of 250 KiB. Before the fix, none of the bold cases committed within two election timeouts plus the transfer.

| Link, KB/s | 200 | 150 | 100 | 75 | 50 | 30 | 15 |
|---|---|---|---|---|---|---|---|
| `fast` | **5.0** | **8.8** | **11** | **16** | **28** | **45** | 23 |
| Default | 1.4 | 1.8 | 2.7 | **12** | **19** | **27** | Not in 217 |

On processes with `fixed-1s`, a snapshot of 16 MiB at 400 KB/s gave a leader's read after 48 s in two runs, and none in 94 s without the fix. The script of that known issue allowed 31 s, less than the 42 s of the copy, so a test in the simulator replaces it.

**Tests.** `TestRepeatedTakeoverWaitsLongerForALongTail` and `TestRepeatedTakeoverWaitsLongerForAChunk` fail without the fix.

**Cost.** After several failed takeovers, a leader that can send but not receive during such a copy keeps its followers' promises for up to 10 s, or E if that is longer, instead of 0.7 E.
It was 21 s, which broke P5. A follower that waits for a large message still sends probes, so the leader now steps down once no message of any kind has arrived from a majority for that time.
`TestLeaderWithoutInputReleasesInTimeAfterFailedTakeovers` fails without that. The bound does not shrink with E, because neither does the queue of a narrow link; `TestKnownIssueLeaderWithoutInputReleasesLateWithAShortTimeout` shows the result with `fixed-1s`.

**Open.** The failed takeovers take time, and a message that needs over 15 s can still restart without end. Larger limits would prolong the cost above, and smaller messages need a new peer protocol. `TestKnownIssueLongTailIsCommittedLateOnVeryNarrowLinks` shows the delay.
