# `user remove` succeeded while a machine could still admit the user

**Found by** a model tester of the core, in two forms. A node that `member replace` had just removed accepted the user until it exited. Without gateways, the command succeeded although a supervisor could not store the document, so its nodes would restart with the previous users.

**Cause.** The command asked only the current nodes, which hold the users in memory, and the gateway, which reads the stored document.

**Fix.** A supervisor states the lowest revision of users in its stored document and in its removed nodes that still run, and the command waits until that includes the change. Without a monitor port it asks the removed nodes themselves, and without a gateway too, a node for the stored revision.

**Tests.** `TestRemovedNodeAdmitsNoUserThatIsRemovedAfterIt`, `TestUserCommandFailsIfAMachineWithoutAGatewayCannotStoreTheChange`.

**Cost.** Just after the removal of a node, the command waits for its exit, about 2 s.

**Limits.** Without a monitor port, the command misses a removed node if a further plan adds nodes within those 2 s, because the document then forgets it. If that machine has no gateway either, a command that revokes its own secret cannot ask for the stored revision. Processes of 0.4.0 state no revision.
