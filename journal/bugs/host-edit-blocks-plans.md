# After an edit of a host, a plan can neither end nor be cancelled

**Found by** a model tester of the configuration group. The shards moved, and the step of the group then failed forever. `status --seeds` dialed the former hosts.

**Cause.** The document kept the addresses of the adoption, although the cluster files decide them until the first change.

**Fix.** Where its own file differs from a layout of revision 0, the reconciler records the addresses that the leader uses. The leader decides, so an outdated file reverts nothing.

**Test.** `TestGroupMovesAfterAnEditOfTheHosts`.
