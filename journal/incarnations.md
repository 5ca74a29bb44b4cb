# Incarnations and the identity file

**Problem.** Every `init` of a cluster file reuses its cluster ID, node IDs and revisions. Directories had a random origin ID, but files, commands, empty nodes and machines had none, so they guessed which history was theirs,
by majorities, timers and revisions. Six known wrong answers had that cause. In the worst, [one foreign file](bugs/foreign-cluster-file-replaces-members.md) made all supervisors stop voters of a healthy shard.

**Decision.** The origin ID, now called incarnation, is also in the operator's cluster file, in each admin request, and in a file on each machine outside the data volume. Each check is an equality in `shard/identity` or `topology`.

| Former known issue | Now | Test |
|---|---|---|
| A foreign file replaces members | Fixed | `TestClusterFileOfAnotherInitStopsNoVoter` |
| `recover` continues an earlier `init` | Refused by the operator's file, and by each empty machine | `TestRecoverDoesNotContinueAnEarlierInit` |
| A majority on earlier directories, without `history` files | Fixed, unless the identity files go back too. That looks like a restart in a partition | `TestMachinesRefuseASecondInitAndTheDirectoriesOfTheFirst` |
| `restore` or `--start-empty` with an outdated file | A full restore is another cluster. All forms are refused if one listed machine has seen its node's removal | `TestOutdatedClusterFileStartsNoSecondShard` |
| A client reaches only a foreign cluster | Fixed if it sets `Incarnation` | `TestDialAcceptsOnlyThePinnedIncarnation` |
| A cluster of 0.1.0 is on foreign directories at its upgrade | Unchanged: nothing has recorded the right ones yet | |

The simulator runs the three checks of a machine in 3% of its seeds. The planted defects `foreign-directory-votes`, `foreign-leader-joined` and `unlisted-directory-votes` were each detected within 100 seeds.
The first scenario for the last one missed it in 3,000: it captured each directory just before replacing it, so later copies knew the new generations, and those alone stopped the shard.

## Options that were rejected

These were rejected by reasoning, and not built.

- **A machine refuses to start with a file of another incarnation.** After a `restore`, every machine has such a file, and a power loss would then need an operator. Remembering the one tolerated file needs more state.
  So a foreign file is treated like one without an incarnation: its layouts are unconfirmed. It can still keep its own machine from running a node.
- **Any confirmed layout replaces an unconfirmed one in a supervisor.** A file of 0.3.0 has no incarnation, and may hold the only record that `recover` removed this machine. An earlier revision would start the removed node again.
  Nodes do replace it, because their view only routes.
- **A contradicted node exits.** It would take the machine's other nodes down during a start, and `status` could not name the cause.
- **The directory is recorded at each start.** One start on an unmounted volume would then make every real directory recover. It is recorded once it may vote and has a leader.
- **An unlisted directory always recovers.** In an upgrade, the first node would write the file and the others would be unlisted. That holds only for a file that `init` or `restore` created.

## Found on the way

A wrong guess: that no entry holds a shard's first members, so that a foreign file could replace them in elections and snapshots. A guard for that was built.
Its test also passed on 0.3.0, because the first leader logs the members. Both were removed.

The first version had two faults, which scripts of earlier bugs exposed:

- Concurrent runs of `restore --shard` on a wiped cluster split it. One had read the file before another replaced its incarnation, saw nodes with data, and reused the old value. A file's incarnation now counts only if a node has it.
- A restore beside its running source, with the same cluster ID and machine names, replaced the source's identity files, so its nodes were suspended at their next restart. Running nodes now hold a lock on the incarnation. A stopped source still needs `machine reset`.

## Deleted, and kept

Equality replaced the comparison of revisions with a serving leader, a supervisor's majority vote on its members file, and the timer by which a leader overrode a machine's record.
The comparison with peers and the `history` files remain, for machines without a current identity file and for clusters of 0.1.0. A machine that has no identity file, data or incarnation in its cluster file still follows most running nodes.
A command whose file has no incarnation does the same, and trusts that file's members.
