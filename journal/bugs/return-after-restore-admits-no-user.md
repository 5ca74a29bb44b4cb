# After a return to the node directories from before a restore, no user was admitted

**Found by** a checker of the [fix for restored volumes](restored-volume-readmits-removed-user.md), which caused it. No release has it. The operator put the earlier `node-ID/` directories back, kept `configuration/`, and ran `machine reset`.
`status` reported a healthy cluster, but every gateway answered `TRYAGAIN` until its machine was restarted.

**Cause.** Without its identity file, each machine started with an unknown minimum revision of users. It then discarded the restore's document for the incarnation of its nodes, and only a document could resolve that minimum.

**Fix.** A machine without a document drops the minimum once a shard's majority reports that the cluster has none, as at a start without one.

**Test.** `TestMachinesAdmitTheirUsersAfterAReturnToTheNodeDirectoriesFromBeforeARestore`.
