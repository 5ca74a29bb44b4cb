# A node that has recovered cannot go back to 84f4b83

**Found by** a model tester of backup and restore.

**Symptom.** During an upgrade from 84f4b83, a node recovered under the new build and then went back on an empty directory. It never became a voter, and `status` blamed a second process.

**Cause.** The log records a generation for the node, and 84f4b83 always states zero.

**Fix.** Only the advice of `status`, which is to run the newer release on that node.

**Why it stays.** Admitting the node means counting responses of generation zero, and its founding directory states zero too. Suppose that node 2 was admitted on the new directory, node 3 is upgraded, and node 1 is then cut off.
In the first run nothing else happens, and node 2 restarts and grants node 3 its vote. In the second, nodes 1 and 2 commit a write before the cut, and node 2 restarts under 84f4b83 on its founding directory and grants the vote.
The vote of 84f4b83 names no directory, and that build stores nothing for a later one, so node 3 receives the same vote. Counting it loses the write in the second run. Refusing it in both is this issue.
The log position in an answer to a probe does not help, because a founding directory can copy the log from a leader of 84f4b83. The node votes again as soon as it runs the later build.

**Tests.** `TestStatusAdvisesADowngradedNodeToUpgrade`. The tester's script still fails.

**Cost.** None.

The expected failure `downgraded_node_never_recovers` in test/knownissues shows what remains.
