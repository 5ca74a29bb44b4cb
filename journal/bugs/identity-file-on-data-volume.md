# The identity file could be on the data volume without a message

**Found by** a model that followed the manual with the Debian package. The user `leasekv` has the data directory as its home, so `leasekv machine` without the unit kept the file in `/var/lib/leasekv/.local/state`. It was then rolled back or unmounted with the data that it should check.

**Cause.** Each node compared the path only with its own directory.

**Fix.** `machine` refuses an `--identity-dir` inside its data directory. For the default it warns, because a cluster of 0.3.0 must start after an upgrade. Another directory on the same volume is still not detected.

**Test.** `TestMachineReportsAnIdentityFileInItsDataDirectory`.
