# `certs status` said ok for an invalid local file

**Found by** a model tester of security. A user was deleted from a file that thereby became invalid, and the nodes still accepted that user.

**Cause.** Any read error skipped the comparison.

**Fix.** Only a missing file does.

**Tests.** `TestInvalidLocalFileIsADifference`. The case passes on real processes.

**Cost.** The command fails for an operator who cannot read a file of the directory.
