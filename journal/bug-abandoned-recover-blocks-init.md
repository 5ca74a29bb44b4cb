# `init` fails after an abandoned `recover`

**Found by** a model tester of the [relayed layouts](bug-wiped-machine-runs-former-node.md). Wiped machines ran with the first cluster file, one of them on a048044. `recover --force` failed, and the survivor was stopped.
`init` with the first file then timed out, because a node of that file was not running.

**Cause.** A current supervisor stores relayed layouts only if they give it a new node. One of a048044 cannot tell them from other layouts, so it stores them and stops its former node.
The tester saw the same refusal in a cluster that 84f4b83 had created, also before layouts were relayed. It needs no `recover`: all three wiped supervisors store the layouts of a running survivor without an origin ID. With an origin ID, none does. How those layouts reach them was not traced.

**Open.** No fix was tried. No data is lost. Starting the machine on an empty directory discards the stored layouts.

**Test.** The expected failure `abandoned_recover_blocks_init` covers the a048044 supervisor, and its variant `without-origin` the cluster of 84f4b83.
