# `init` fails after an abandoned `recover`

**Found by** a model tester of the [relayed layouts](bug-wiped-machine-runs-former-node.md). Wiped machines ran with the first cluster file, one of them on a048044. `recover --force` failed, and the survivor was stopped.
`init` with the first file then timed out, because a node of that file was not running.

**Cause.** A current supervisor stores relayed layouts only if they give it a new node. One of a048044 cannot tell them from other layouts, so it stores them and stops its former node.

**Open.** No data is lost, and starting the machine on an empty directory discards the stored layouts. The expected failure `abandoned_recover_blocks_init` shows it.

An attempt relayed layouts only to supervisors that ask for them with a new parameter. `init` then succeeded, but `recover --force` failed for 40 s if the machine that needed a new node ran a048044. Without that change it succeeds.
Supervisors of a048044 send the same poll whether or not they need a node, and it does not name their machine. The attempt was undone, because it blocked the recovery of data to permit an `init`.

## A cluster without an origin ID

**Symptom.** The tester saw the same refusal without any `recover`, in a cluster that 84f4b83 had created. All three wiped supervisors stored the layouts of a running survivor.

**Cause.** An empty node has the origin ID 0, which matched that of the survivor. It adopted the layouts as its own, and the supervisors took them from there.
A relay of such layouts was not marked either, because the origin ID served as the mark.

**Fix.** An empty node only reports these layouts, like those of any other origin, and a relay has a mark of its own.
The stored layouts had also kept `restore` and `recover --start-empty` from replacing members that had become unreachable. So the node keeps layouts without an origin after their peer disconnects, until it connects again.
`init` and the relay ignore those. `init` erases no data, and its new origin ID keeps the survivor apart.

**Tests.** `TestEmptyNodeReportsButDoesNotAdoptLayoutsWithoutOrigin`. On real processes with data of 84f4b83, `init` succeeds after the survivor has stopped, also after an abandoned `recover --force`, and is refused while it runs.
`recover --force` with the current file keeps the last write. With the first file, `restore` is refused while the survivor runs and after it has stopped, and so is `recover --start-empty` afterwards.

**Cost.** Wiped machines of such a cluster change their nodes only for `recover --force`, as in other clusters. The evidence is in memory, so after a restart of the empty nodes,
[`restore` with an outdated file can replace unreachable members](bug-recover-replaces-moved-shard.md), again as in other clusters. Empty nodes of a048044 still adopt these layouts.
