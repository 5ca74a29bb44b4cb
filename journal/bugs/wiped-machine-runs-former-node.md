# A wiped machine ran its former nodes, and `recover` waited for the current ones

**Found by** a model tester of the operator's tools. A majority had lost its disks, and the machines had cluster files from before a change of members. `recover` refused, and suggested `--remove-unreachable` for machines that were running.

**Cause.** An empty node learns no layouts while its shard has no leader. The supervisor polled the same two random nodes for 5 s, and most were empty.

**Fix.** After an empty node, the next poll goes to another one. With five of six machines wiped, the last one learned the layouts after 15 to 21 s instead of 41 to 57 s, in three runs each. The refusal of `recover` and the manual name the current cluster file.

If a machine's file gave it nodes and listed none with data, it still never learned its current ones. Only the statements of an unlisted peer name them.
A survivor and a leftover machine of an earlier `init` send the same statements to the same empty disks, and [the second must not stop the nodes](empty-machine-never-starts-member.md). a048044 accepted both.

The operator's command distinguishes them. If `recover --force` lacks voters and [its file lists the members](recover-continues-earlier-init.md), it tells the empty members to relay the stated layouts of the surviving origin. They do so while they are empty and that peer is connected.
A supervisor stores relayed layouts, with their origin, only if they give it a new node. A dry run, `init` and `restore` cause no relay.

**Limits.** The machine's file must list one running current member, as the manual requires. A model tester confirmed that `recover` refuses otherwise: the command reaches only current nodes, and the supervisor only those of its file, so no node can relay. a048044 did not wait for every voter.
A supervisor finds it by random polls, which took up to about 25 s in our runs, so `recover` may have to be repeated, and says so.

**Tests.** `TestPollsDoNotStayWithAnEmptyNode`, and `TestWipedMachineReplacesItsFormerNodeOnlyForRecover` on real processes.

**Cost.** Up to two new connections a second for each supervisor while nodes are empty, and one more admin route. The `recover --force` that starts a relay waits up to 10 s longer, also for its other shards.
A machine that has changed its nodes keeps those layouts even if that `recover` is abandoned. Before an `init` or `restore` with the earlier file, its directory must be emptied again.
That also holds for a supervisor of a048044, which stores relayed layouts even if they give it no node.

## Members in the identity directory: tried and undone

An attempt kept a copy of the members beside the identity file, and a supervisor without a document also polled those nodes. In the expected failure, the wiped machines then started their current nodes.
But they also stopped their former ones, which `recover` with an outdated file [requires to respond](recover-continues-earlier-init.md). So it still needed `--remove-unreachable`, and now also in the case of `TestRecoverFindsAHolderThatTheClusterFileLacks`, which needs no flag.
That requirement must stay, because after an [undo](undo-reuses-node-id.md) a current file also lists voters that the seed's log lacks.
