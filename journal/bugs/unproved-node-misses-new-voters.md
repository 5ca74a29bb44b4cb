# A node with an unproved log end never recovered after a change of members

**Found by** the checker of [the previous fix](unproved-majority-starts-recovery.md), on real processes. No release has it.
While m2 was down, each shard got 135 MB of writes and m4 replaced m3. m2 rebooted with a read-only identity directory. Its nodes kept waiting beside a healthy leader, and the loss of m4 then stopped every shard.

**Cause.** The node counted a majority among the voters of its own log, which still had m3 and lacked m4. It acknowledged nothing, so the leader sent it no snapshot. With a lag of 1 MB, it had recovered.

**Fix.** A leader suffices once its appends have arrived for two election timeouts and the request timeout, with no gap of one election timeout. Unless its takeover is still copying data, a leader without a majority has stepped down by then.

A first fix counted that time from the node's start. The next checker showed on real processes that this brought the previous bug back: with the leader's messages delayed by 5 s,
one late append made three of five voters recover, and the shard stayed down with all five running. [A growing delay](growing-delay-starts-recovery.md) needed a further condition.

**Tests.** `TestUnprovedLogEndRecoversOnceItsLeaderOutlastsTheQuorumTimeout`, and the simulator's `TestLateAppendsStartNoRecoveryOfAnUnprovedMajority`. Its scenarios with unwritable identity directories change no members.

**Cost.** None.
