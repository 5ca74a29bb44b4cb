# `init` fails after an abandoned `recover`

**Found by** a model tester of the [relayed layouts](bug-wiped-machine-runs-former-node.md). Wiped machines ran with the first cluster file, one of them on a048044. `recover --force` failed, and the survivor was stopped.
`init` with the first file then timed out, because a node of that file was not running.

**Cause.** A current supervisor stores relayed layouts only if they give it a new node. One of a048044 cannot tell them from other layouts, so it stores them and stops its former node.
The tester saw the same refusal in a cluster that 84f4b83 had created, also before layouts were relayed. That cause is unknown.

**Open.** No fix was tried. No data is lost. Starting the machine on an empty directory discards the stored layouts.

**Test.** The expected failure `abandoned_recover_blocks_init` covers the a048044 supervisor.
