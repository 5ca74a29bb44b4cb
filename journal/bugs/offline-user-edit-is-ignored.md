# Machines ignore an edit of the installed `users.toml`

**Found by** a model tester of the access rules. After the loss of the operator's host, `user rotate admin --offline` succeeded, but the lost secret stayed valid. `user remove` also exited with 0 on an unreachable cluster.

**Cause.** The file of the installation has revision 0, which an edit kept, and machines prefer the cluster's users to such a file.

**Fix.** An edit of the file first fetches the nodes' users with a machine's certificate, starts from the newest, and advances the revision. Merely advancing it would readmit every user removed since the installation.
If no node responds and the file has revision 0, a withdrawal exits with 1. Later commands start from the nodes' users too, so they keep an offline edit.

**Test.** `TestEveryChangeOfAUserReachesEveryProcess`, `TestOutdatedMachineReadmitsNoRemovedUser`.
