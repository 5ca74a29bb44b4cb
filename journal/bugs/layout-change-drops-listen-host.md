# A change of layout replaced a machine's listen host

Found by a model tester of the maintenance commands. A machine whose own cluster file had the correct `listen_host` could not bind after `recover --force`, or after a `drain` while it was stopped. `recover` committed the values of the operator's file, `drain` those of the leader's, and a committed layout overrode every cluster file.

`recover` takes each `listen_host` from the responding nodes. At a start, the value in the machine's own file applies to the nodes that the file lists, and to those without a value. Applying it to all nodes was rejected, because it would undo a corrected `--listen-host`. A file without a value overrides nothing, because it may predate the committed one.

Tests: `TestRecoverKeepsListenHostsDespiteAnOutdatedClusterFile` and `TestMachineBindsTheListenHostOfItsOwnClusterFile`. The case passes on real processes. Cost: one query for each responding member in `recover`, and an outdated `listen_host` in a machine's own file takes effect.
