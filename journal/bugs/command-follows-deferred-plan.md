# A member command followed a deferred plan and changed nothing

**Found by** a model tester of the operator's tools, by reading. On real processes, two of seven machines were down and the configuration group lacked a voter. After `member add`, and `member remove` of that node, the same `member add` printed the first one's progress and exited with 0, but added no node.

**Cause.** A command follows a running plan with the same text. A deferred plan counts as running, although its shards are finished and free for other plans.

**Fix.** A deferred plan is no repetition. The command plans anew, as it does after a plan has ended.

**Test.** `TestRepeatedCommandFollowsOnlyAPlanThatIsNotDeferred`.
