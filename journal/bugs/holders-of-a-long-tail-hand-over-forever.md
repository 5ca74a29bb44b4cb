# With `fast`, the holders of a long uncommitted tail handed over forever

**Found by** the simulator, as a late catch-up in seed 1000810100893 at 5b8e4fbc. The shard had 25 elections in four election timeouts, and no commit.

A new leader's first append of up to 256 KiB precedes its heartbeats. If that append took over a quarter of the promise, its receivers seemed unreachable, although they answered another holder's check.
The leader released to that holder, and the receivers ignored the append of a released term. Each successor did the same, so no entry ever arrived. With `fast`, links of 500 KB/s sufficed.

A takeover after a handover now derives that limit from the longest promise. **Cost:** with `fast`, a successor that really lacks a majority is replaced after 1 s, the limit of any takeover, instead of 0.25 s.
`TestHoldersOfALongTailDoNotHandOverForever` fails without the fix.

**Open:** the cycle remains if one append outlasts the promise with `fast` (seen at 150 KB/s), or E/4 with the default timing (75 KB/s). `TestKnownIssueLongTailIsNeverCommittedOnVeryNarrowLinks` shows both.
Three limits would have to grow with each failed takeover: this one, that of the takeover and that of the quorum. That was not attempted.
