# A wiped machine ran its former nodes, and `recover` waited for the current ones

**Found by** a model tester of the operator's tools. A majority had lost its disks, and the machines had cluster files from before a change of members. `recover` refused, and suggested `--remove-unreachable` for machines that were running.

**Cause.** An empty node learns no layouts while its shard has no leader. The supervisor polled the same two random nodes for 5 s, and most were empty.

**Fix.** After an empty node, the next poll goes to another one. With five of six machines wiped, the last one learned the layouts after 15 to 21 s instead of 41 to 57 s, in three runs each. The refusal of `recover` and the manual name the current cluster file.

**What remains.** If a machine's file gives it nodes and lists none with data, it never learns its current ones. Only the statements of an unlisted peer name them.
A survivor and a leftover machine of an earlier `init` send the same statements to the same empty disks, and [the second must not stop the nodes](bug-empty-machine-never-starts-member.md). a048044 accepted both. No fix was tried.

**Tests.** `TestPollsDoNotStayWithAnEmptyNode`. The remainder is an expected failure in `test/knownissues`.

**Cost.** Up to two new connections a second for each supervisor while nodes are empty.
