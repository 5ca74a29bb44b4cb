# A restart check that never ended stopped a follower's leaderless reads

**Found by** a model tester of elections, with the simulator's seed 1000740006853 and `--sequencing` at d79a699c. Two of three nodes answered 4 of 12 reads while the leader was silent.

A check ends once a majority without the node has answered with intact logs. It counted only each peer's first answer, and sent no probes after 1.5 E. So it never ended if a needed peer was recovering or down at the restart.
Much later, the leader fell silent, and the follower probed its peers before the election. It took a commit that it had merely missed for a sign of a rollback, and abstained from queries.

The first answer after a peer's recovery now counts, and a follower whose check has timed out probes the missing voters at each heartbeat. With an interval of E/10, one seed still silenced the leader before the next probe; a window of one heartbeat remains. Ignoring such a commit was rejected, because it can be real evidence.

`TestRestartCheckEndsWhenAMissingVoterReturns` fails without either part.

## A peer that had answered while it recovered

Seed 1000090569721 at 700d7af9 had this cause, and a scenario of it still failed. A probe requested entries only before a peer's first answer, which has none if that peer is recovering. If its next answer came only after the leader's silence, the follower learned of the commit without the entries, and abstained until its promise ended.
Probes now request entries until a peer has answered with an intact log. `TestRestartedNodeCopiesEntriesOfAPeerThatWasRecovering` fails without that.

**Open.** If the follower has missed more than one answer holds, 256 KiB, it still abstains until its promise ends. `TestKnownIssueUnfinishedRestartCheckStopsLeaderlessReads` shows it.
