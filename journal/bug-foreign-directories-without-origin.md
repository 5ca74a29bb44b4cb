# A majority on the directories of another init by 84f4b83 serves them

**Found by** reading the documented limits, and reproduced on real processes. It is open.

**Symptom.** 84f4b83 initializes three shards twice from one cluster file. After an upgrade, two nodes of one shard start on the directories of the first cluster, and serve its balance. With one such node the shard serves the right balance.

**Cause.** Both clusters have origin 0, so the other shards cannot [outvote the foreign one](bug-foreign-majority.md). The hash of the init record separates the two only within a shard.

**Why it is open.** Those directories record nothing that links a shard to the others of its `init`. Two foreign nodes beside a right one therefore see the same as two right nodes beside a foreign one, which must serve.
An origin that all shards agree on after the upgrade would protect later starts. It needs a protocol across shards and a change of origin that running clients accept, and was not built.
A backup that is restored into empty nodes gets an origin.
