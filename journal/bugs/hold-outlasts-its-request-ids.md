# A repeated capture or void took effect twice while its hold was open

**Found by** a model tester. A `CAPTURE ... MORE` or `VOID ... AMOUNT` was remembered for the retention, an hour by default, while its hold lasts a week. Reading the code showed two more cases. A raised hold is remembered until its deadline, so the repeat of its final capture was forced again. And each later capture renewed a captured hold, but not the IDs of the earlier ones.

| Option | Verdict |
|---|---|
| Add captures and voids to the list of raises, which expire after the hold's deadline | Every slot move and postponement must keep those times aligned, which had [failed before](move-outage-forgets-raise.md) |
| Store the IDs in the hold's record | Each change would copy all earlier ones into the feed |
| Keep an ended hold among the open ones until its IDs are deleted | Exact, but a second expiry command for each such hold, and a third state in every reader of holds |
| No expiry time while the hold is open | Chosen |

**Fix.** From feature version 6, each raise, capture and void that leaves a hold open joins the hold's linked list, and its record has no expiry time. Snapshots, moves, backups and the archive already carry such records unchanged. The end of the hold gives the list the hold's expiry time, 1,000 records a command, with the existing cursor. A list of version 5 is pinned by the first change after the upgrade.

A command on an ended hold is remembered at least as long as that hold, and no longer renews a hold that was captured or has a list. Renewing both would need a link to the final capture in every captured hold.

A record with an expiry time is therefore finished, except for the totals of a late capture or void, and one without belongs to an open hold.

**Upgrades.** A shard begins to pin outside an export, and then raises its last generation to 2^38. That field already travels with snapshots and with the first step of a move, which then needs version 6 at the target. IDs from before the upgrade have no link, and [cannot get one](raise-from-before-upgrade.md).

**Cost.** An ordinary hold with one capture is unchanged. A capture or void in a list also stores two IDs, and is written a second time when its hold ends.

**Tests.** `TestEveryChangeOfAHoldIsRememberedAsLongAsTheHold`, `TestLaterCaptureDoesNotMakeAHoldOutlastAnEarlierOne`, `TestLongListSurvivesADelayedMoveAndExpiresInBoundedSteps`, and the simulator's planted defect `settlement-outlived-by-hold`.
On real processes, 900 changes of 200 holds were repeated after a resize, once a debit of the same age was forgotten. All returned their first replies, and did so again after a restore from a backup and from the archive.
