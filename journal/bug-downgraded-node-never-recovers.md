# A node that has recovered cannot go back to 84f4b83

**Found by** a model tester of backup and restore.

**Symptom.** During an upgrade from 84f4b83, a node recovered under the new build and then went back on an empty directory. It never became a voter, and `status` blamed a second process.

**Cause.** The log records a generation for the node, and 84f4b83 always states zero.

**Fix.** Only the advice of `status`, which is to run the newer release on that node.

**Still open.** Admitting the node means resetting its record to zero. Its founding directory states zero too, and would count again without the writes that the node has acknowledged since.
The messages of 84f4b83 carry nothing durable that tells the two apart.

**Tests.** `TestStatusAdvisesADowngradedNodeToUpgrade`. The tester's script still fails.

**Cost.** None.
