# `restart` stopped the nodes of one machine twice

The reconciler runs in the supervisor of the configuration group's leader. On that machine it restarted the group's node, and went on to stop the shards' nodes until its supervisor noticed the lost leadership, within 250 ms.
It ended before it had marked them, so its successor restarted them again: 1 of 6 runs of a black-box case. Nothing was lost, but each repeated stop is a further time without redundancy.

A reconciler that has stopped the group's leader now waits for its own end, for at most 2 s. Restarting the group's node last was rejected, because the successor would count the machine's steps again.

Each successor also restarted that machine's node of the group again. With another node of the group down, the restarted one won each election, so the plan repeated this every 10 s and did not end within 60 s.
The plan now records the group's processes of a machine before it stops them, and no reconciler stops a later one. A restart mark would not do, because the reconciler ends before the new process answers.
