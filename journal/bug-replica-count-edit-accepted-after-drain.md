# An edited `replica_count` was accepted after a `drain`

**Found by** a model tester of maintenance. The node started, where the manual promises a refusal. No effect on data was seen.

**Cause.** The value was compared only with shards whose layout never changed.

**Fix.** A node infers the original value from the stored hash of the founders' IDs, which later nodes adopt from their leader. If the IDs are not those of `leasekv config`, it uses the length of its init record, which only a founder's first directory has.
Storing the value itself was rejected: it changes two formats, and the upgrade would record an edit as the original.

**Open.** With IDs that were chosen by hand, a node that joined or was repaired has neither source, and accepts the edit: `replica_count_edit_with_custom_ids` in `test/knownissues`.

**Tests.** `TestFoundersAndLaterNodesRefuseAnEditedReplicaCount`, on real processes.

**Cost.** A file that was edited under an earlier build must be corrected. The error names the value.
