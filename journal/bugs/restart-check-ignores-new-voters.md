# The restart check ignored voters that a rollback had erased

**Found by** the simulator, once its rollbacks included volumes from before a promotion.

**Symptom.** A node returned to a volume with the voters 1, 2 and 3. The other two answered without a committed entry, so it voted at once, although node 4 held the entry and was sending it messages.

**Cause.** The check asked only the voters of the stored membership.

**Fix.** It also probes, and waits for, every node that has sent a message since the start. A second seed showed that the answer of such a node must pass on its term, or its entries cannot be copied.

**Tests.** `TestRestartCheckCoversPeerOutsideTheStoredMembership`, and the fault `rollback` without its exemption. With membership changes in every seed and rollbacks 20 times as frequent,
1 of 5,000 seeds failed before, 1 of 15,000 with the first rule, and none of 15,000 with both. It was not reproduced on real processes.

**Cost.** A learner or removed node that sends but does not answer delays a restarted node's vote by up to one election timeout, as a voter does.
