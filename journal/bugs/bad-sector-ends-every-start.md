# A bad sector ended a node at every start

**Found by** a model tester, by reading the code. It was reproduced with injected read errors, not on a real device.

**Cause.** `EIO` from a read counted as a failed operation, not as damage, so the node never recovered (P6).

**Fix.** After such an error each block is read again. One that still fails counts as damaged, so the node keeps the data before it, sets the file aside and recovers.
If blocks throughout the file fail too, the node still exits (read-outage-sets-data-aside.md): a detached volume that returns should not cost a majority its votes.

**Tests.** `TestUnreadableBlockStartsRecoveryWithTheEarlierEntries`, `TestTransientReadErrorCausesNoRecovery` and `TestFailureOfAllReadsDuringTheLoadCausesNoRecovery`.

**Cost.** A block that fails three times on an otherwise working disk causes a recovery, even if a fourth attempt would have succeeded.
