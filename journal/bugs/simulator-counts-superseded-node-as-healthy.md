# The simulator counted a superseded node as healthy

**Found by** the simulator, in seed 111454924 at bf1060f. Two of three nodes were connected, and elected no leader.

**Cause.** Node 1 was told that its directory was outdated, and the leader recorded its recovery. All nodes lost power before node 1 had stored that state. It loaded first, and the simulator, which looked only at loaded logs
for a later generation, counted it as healthy. The final check then stalled the disk of node 3, so a majority was faulty and P5 did not apply.
The nodes were right: the entry that superseded node 1 was on a majority, and P6 forbids its vote until it has recovered.

**Fix.** The simulator remembers the generations in the log of a node that is down or loading. The limits of its checks are unchanged.

**Test.** `TestSupersededNodeStaysDamagedWhileItsPeersAreDown`.

**Cost.** If a power loss erases such an entry, the node counts as damaged until the entry's holder has loaded again.
