# A leader that committed its own removal went silent

**Found by** a model tester of elections and outages. Writes resumed after 17 s instead of 10 s.

**Cause.** A node can copy its own removal in the restart check, win as a blocking candidate, and commit it. A removed node then sent nothing but probes.

**Fix.** It releases when it learns of its removal, and may send that release.

**Tests.** `TestResignedOrRemovedLeaderReleasesItsPromises`. On real processes, writes resumed after 9.9 s.

**Cost.** None.

The case no longer reaches its trigger, because a change of voters first requires the remaining majority to sync a new entry.
