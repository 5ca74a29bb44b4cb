# No warning preceded the expiry of an intermediate or the root

**Found by** a model tester of security. The metric and the log named only the expiry of the leaf.

**Cause.** Only the leaf was examined, and unchanged files were never verified again.

**Fix.** The expiry is that of the longest-lived verified chain. Once it has passed, the files count as invalid.

**Tests.** `TestStoreFollowsTheWholeChain`. The case passes on real processes.

**Cost.** None.
