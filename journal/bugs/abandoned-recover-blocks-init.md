# `init` fails after an abandoned `recover`

**Found by** a model tester of the [relayed layouts](wiped-machine-runs-former-node.md). Wiped machines ran with the first cluster file, one of them on a048044. `recover --force` failed, and the survivor was stopped.
`init` with the first file then timed out, because a node of that file was not running.

**Cause.** A current supervisor stores relayed layouts only if they give it a new node. One of a048044 cannot tell them from other layouts, so it stores them and stops its former node.

**Open.** No data is lost, and starting the machine on an empty directory discards the stored layouts. The expected failure `abandoned_recover_blocks_init` shows it.

An attempt relayed layouts only to supervisors that ask for them with a new parameter. `init` then succeeded, but `recover --force` failed for 40 s if the machine that needed a new node ran a048044. Without that change it succeeds.
Supervisors of a048044 send the same poll whether or not they need a node, and it does not name their machine. The attempt was undone, because it blocked the recovery of data to permit an `init`.

## A cluster without an origin ID

**Symptom.** The tester saw the same refusal without any `recover`, in a cluster that 84f4b83 had created. All three wiped supervisors stored the layouts of a running survivor.

**Cause.** An empty node has the origin ID 0, which matched that of the survivor. It adopted the layouts as its own, and the supervisors took them from there.
A relay of such layouts was not marked either, because the origin ID served as the mark.

**Open: tried and undone.** In 462aa53 an empty node only reported these layouts, like those of any other origin, and a relay had a mark of its own. On real processes with data of 84f4b83, `init` then succeeded once the survivor had stopped.

But the stored layouts are also what keeps `restore` and `recover --start-empty` from replacing members that have become unreachable. The attempt kept them in memory only, so by the code a restart of the empty nodes let
[`restore` with an outdated file lose the later writes](recover-replaces-moved-shard.md). That is worse than a refused `init` of an empty cluster. A fix must store the layouts as evidence that changes no members, which is a change of the members file.

The variant `without-origin` of the expected failure shows it.
