# A bad sector ended a node at every start

**Found by** a model tester, by reading the code. It was reproduced with injected read errors, not on a real device.

**Cause.** `EIO` from a read counted as a failed operation, not as damage, so the node never recovered (P6).

**Fix.** After such an error each block is read again. One that still fails counts as damaged, so the node keeps the data before it, sets the file aside and recovers.
If all blocks of a larger read fail, the node still exits: a detached volume that returns should not cost a majority its votes.

**Tests.** `TestUnreadableBlockStartsRecoveryWithTheEarlierEntries`, `TestTransientReadErrorCausesNoRecovery` and `TestFailureOfAllReadsDuringTheLoadCausesNoRecovery`.

**Cost.** A read that fails twice on a disk that then accepts writes causes a recovery, even if a third attempt would have succeeded.
