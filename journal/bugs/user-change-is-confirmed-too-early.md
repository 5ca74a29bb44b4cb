# `user remove` succeeded while a machine could still admit the user

**Found by** a model tester of the core, in two forms. A node that `member replace` had just removed accepted the user until it exited. Without gateways, the command succeeded although a supervisor could not store the document, so its nodes would restart with the previous users.

**Cause.** The command asked only the current nodes, which hold the users in memory, and the gateway, which reads the stored document.

**Fix.** A supervisor states the lowest revision of users in its stored document and in its removed nodes that still run, and the command waits until that includes the change. Without a monitor port it asks the removed nodes themselves, and without a gateway too, a node for the stored revision.

**Tests.** `TestRemovedNodeAdmitsNoUserThatIsRemovedAfterIt`, `TestUserCommandFailsIfAMachineWithoutAGatewayCannotStoreTheChange`.

**Cost.** Just after the removal of a node, the command waits for its exit, about 2 s.

## Without a monitor port

A model that checked this fix reproduced two remaining forms, in which the command still exited with 0.

- **A further plan added nodes,** and the document then forgot every removed node. Now a plan forgets only those that it has not found running, and a new shard those whose ports it takes.
  A machine without nodes also counts as unconfirmed while a removed node responds, not only its gateway. `TestUserCommandFailsWhileANodeThatAnEarlierPlanRemovedRuns` shows both.
- **The command revoked its own secret,** so a machine without a gateway could not state its stored revision. The command now waits for the node's refusal before it offers the document, because a supervisor delivers only what it has stored.
  A plan of slots offers documents too, so while one runs such a command exits with 1. `TestRemovalOfTheOperatorFailsOnlyForAMachineThatCannotStoreIt` shows the wait.

**Limits.** Processes of 0.4.0 state no revision.
