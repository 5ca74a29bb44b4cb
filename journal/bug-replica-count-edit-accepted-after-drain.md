# An edited `replica_count` was accepted after a `drain`

**Found by** a model tester of maintenance. The node started, where the manual promises a refusal. No effect on data was seen.

**Cause.** The value was compared only with shards whose layout never changed.

**Fix.** A node infers the original value from the stored hash of the founders' IDs, which later nodes adopt from their leader. It tries the IDs of `leasekv config`, and the shard's lowest IDs, because IDs only increase. If neither matches, it uses the length of its init record, which only a founder's first directory has.
Storing the value itself was rejected: it changes two formats, and the upgrade would record an edit as the original.

**Open.** With IDs that were chosen by hand, a node that joined or was repaired accepts the edit once a founder has been removed. The hash cannot be matched without that founder's ID: `replica_count_edit_with_custom_ids` in `test/knownissues`.

**Tests.** `TestFoundersAndLaterNodesRefuseAnEditedReplicaCount`, on real processes, and `TestReplicaCountIsInferredFromFoundersWithCustomIDs`.

**Cost.** A file that was edited under an earlier build must be corrected. The error names the value.
