# restore --shard gave shards different origins

**Found by** a model tester of backup and restore.

**Symptom.** With a survivor down, or with concurrent runs, the restored shards got origins of their own. `backup` failed from then on. A member of 84f4b83 had the same effect.

**Cause.** The command drew an origin whenever no responding node had one, and dropped it for a shard with such a member.

**Fix.** It draws one only if every node responds, and agrees on it through the first empty node, as `init` does. It refuses a member that cannot store the origin.

Rejected: the backup's origin. Clients tell a restored copy from its source by that ID.

**Tests.** `TestNewOriginNeedsEveryNode`. Both variants of the tester's script pass, and a restore onto a real node of 84f4b83 is refused.

**Cost.** A restore of some shards into an empty cluster needs every node.
