# A rewritten cluster file changed its owner

Found by a model tester of the operator's tools. After `drain` ran as root, the service could not read the file: the replacement kept only the mode.

`vfs.ReplaceFile` copies the owner and group, also for users and certificates. If it cannot and they would lose access, it keeps the old file.

Test: `TestReplaceFileKeepsOwnerAndGroup`. The case passes on real processes. No cost.
