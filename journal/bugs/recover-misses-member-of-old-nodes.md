# recover advised an empty start beside a holder that nodes of a048044 cannot name

**Found by** a model tester of backup and recovery.

**Symptom.** With an outdated cluster file, whose nodes were empty and ran a048044, `recover` advised `restore` or `--start-empty` while an unlisted member ran with all data.
Separately, its plan named an empty node that was receiving a snapshot in a `MAY BE LOST` line.

**Cause.** Those nodes [discard the member's layouts](recover-misses-running-member.md). The extra line tested `HasData`, which a snapshot in transfer sets too.

**Fix.** If no member holds data, `recover` and `restore` compare the connection count of each such node with its known peers that respond, and refuse on a surplus. The line requires a log.
A holder that is not connected leaves no evidence.

**Tests.** `TestUnlistedPeerPreventsAnEpochWithoutItsData` and `TestEmptyNodeThatReceivesASnapshotHoldsNoEarlierEpoch`. Against processes of a048044, `recover` refuses, and keeps the debit with the current file.

**Cost.** A connected node without data that the file lacks causes the refusal too, until it stops or the empty nodes are upgraded.
