# An edited `replica_count` was accepted after a `drain`

**Found by** a model tester of maintenance. The node started, where the manual promises a refusal. No effect on data was seen.

**Cause.** The value was compared only with shards whose layout never changed.

**Fix.** A node infers the original value from the stored hash of the founders' IDs, which later nodes adopt from their leader. It tries the IDs of `leasekv config`, and the shard's lowest IDs, because IDs only increase. If neither matches, it uses the length of its init record, which only a founder's first directory has.

The inference fails on a later or repaired node once a founder with a custom ID has been removed. It also fails without a hash, as a model tester of this fix showed with a cluster that was restored from a rewritten cluster file.
Such a node expects the value with which its directory has run, from the file `replica-count`. The inference takes precedence, because an upgrade or an empty node records whatever the cluster file has.
Putting the value into the hard state and the messages was rejected: it changes two formats, and existing clusters would still lack it.

**Tests.** `TestFoundersAndLaterNodesRefuseAnEditedReplicaCount` and `TestNodesThatCannotInferReplicaCountRefuseAnEdit`, on real processes, and `TestReplicaCountIsInferredFromFoundersWithCustomIDs`.

**Cost.** A file that was edited under an earlier build must be corrected. The error names the value.
A node that cannot infer the value misses an edit from before its directory's first start under this build. It then refuses the correction until `replica-count` is deleted, as its error says.
