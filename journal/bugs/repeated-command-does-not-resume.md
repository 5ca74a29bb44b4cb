# A repeated command did not resume

**Found by** a model tester of the operator's tools. `restart` started from the first machine, `member add` refused its own node once that voted, and `member remove` and `replace` refused a node that was gone.

**Cause.** `restart` recorded no progress, and the others did not recognize a goal that had been reached.

**Fix.** `restart` leaves a mark in the memory of each new process, and clears the marks when it succeeds. A repetition for the same machines skips marked nodes. A node withholds its mark after 24 hours, or if its binary or cluster file has changed, so a correction between the runs reaches every node. It does not see a changed command line under another process manager.
`member add` and `replace` accept the shard's latest addition, and `remove` an ID that its shard records as a former voter.

**Tests.** `TestRepeatedRestartSkipsOnlyCurrentNodesOfAnUnfinishedRun` on real processes, and `member/interruption_test.go`.

**Cost.** Three more admin requests for each node of a `restart`.
