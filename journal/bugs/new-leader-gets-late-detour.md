# A new leader behind a cut link gets its detour after 5 s

**Found by** the outside check, before any release. A script that cuts the link between two zones failed in 4 of 21 runs: one gateway answered no debit of one shard for 5 s.

**Cause.** A gateway looks for a relay after 200 ms if its leader is silent, and after 5 s for a follower. A node becomes its leader only by answering a probe, which a node behind the cut cannot do. So after any change of leader that the gateway had not seen, the new one counted as a follower. Raising that delay from 2 s had exposed this.

**Fix.** The node that the members last named in a redirect also gets the short delay. With a handover just before the cut, the script failed in 3 of 3 runs without the fix, and in none of 3 with it.

**Test.** `TestSilentNodeThatTheMembersNameMayLead`.
