# A sealed copy passed on a file system without birth times

**Found by** a model tester of storage.

**Symptom.** On ext4 with 128-byte inodes, `cp -a` of a cleanly stopped directory over the original went unnoticed, and a debit was lost.

**Cause.** The stamp was then only an inode number, and the manifest alternates between two of those.

**Fix.** The inode generation stands in for a missing birth time. If a stamp has neither, as in directories of earlier releases, it is accepted but the change times are always checked. Refusing such file systems would have stopped working clusters.

**Tests.** `TestSealedCopyIsDetectedWithoutBirthTimes`. The tester's script passes on a loop device, with the boot record deleted.

**Cost.** On such a file system, a downgrade puts the node into recovery.
