# A leader with another timing overrode the machine records

**Found by** a model tester of the [fix for slow links](slow-link-overrides-machine-record.md).

**Symptom.** Two nodes started on the directories of an earlier `init`, whose leader still led, and served the old balance (P2). That leader had either `election_timeout = "40s"`,
or `heartbeat_interval = "20ms"` and a link of 300 B/s. The others had the default timing.

**Cause.** A node counted heartbeats with its own timing. How long a leader stays without a majority, and how many heartbeats it sends meanwhile, depend on the leader's.

**Fix.** The longer election timeout applies; each append carries the leader's. No message carries the heartbeat interval, so the node then replaces the connection, and needs one more append of that term.
That append was sent after the new hello, so it is no part of a backlog.

**Tests.** `TestLeadershipIsConfirmedOnlyOnANewConnectionAfterTheLongerTimeout`. `TestElectedLeaderOutweighsTheMachineRecordOfAMinority` covers the reconnection.
On real processes each case was stale in three of three runs, and is refused in three of three. A leader with the default timing and frozen clocks is refused before and after the fix.

**Cost.** A minority with a wrong record reconnects once before it rejoins. It waits longer for a leader with a longer timeout: 109 s instead of 19 s, with the `fast` timing and a leader's timeout of 10 s.
