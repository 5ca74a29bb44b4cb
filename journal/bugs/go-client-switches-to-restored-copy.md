# The Go client moved to a restored copy of a running cluster

Found by a model tester of the clients. A backup was restored as a drill on a retired machine that was still a seed. Applications then read and debited the copy.

**Cause.** The verifier added every origin that held a backup of the cluster, and never dropped one. Tests with mock nodes showed two more effects: the client returned to the old machines after a real restore, and `Dial` took the copy if it answered first.

**Fix.** One origin is accepted at a time, and `Dial` compares origins also with `ClusterID`. The client changes origin only if restored nodes answer at a majority of the member addresses of one shard, and of each shard in which the old origin still answers. It then closes all connections.

Following a restore whenever the members are silent was rejected, because a partition looks the same. Never following one would make every restore need a restart of all applications.

**Test.** client/restore_test.go and `TestRestoreIsFollowedOnlyIfItHasReplacedTheMembers`. On real processes: 12 applications stayed with the original in both variants.

**Cost.** After a restore on other machines, applications must call `Dial` again.
