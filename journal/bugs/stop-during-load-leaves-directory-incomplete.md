# A clean stop during the load left acknowledged writes only in the shared log

**Found by** a model tester of storage. After a crash, SIGTERM during the load ended every supervisor with status 0. Without `service/`, 7 to 53 debits were then gone.

**Cause.** A node waited for its grant to close only if it had loaded, and only until the deadline of its handover.

**Fix.** A node whose last batch names a grant continues for up to 4.25 s, and fails if that is too short. The supervisor then reads the last batch of each directory, which also covers
nodes that were killed or down, and fails if one names a grant.

**Tests.** `TestStopBeforeTheLoadCompletesTheDirectoryOrFails`, and its `crashWithOpenGrant` for the supervisor.
