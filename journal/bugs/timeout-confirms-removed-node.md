# A timeout confirmed a change of users on a removed node

**Found by** a rare failure of `TestUserCommandFailsWhileANodeThatAnEarlierPlanRemovedRuns`. Release 0.5.0 has the same code.

**Cause.** Without a monitor port, `leasekv user` asks a machine's removed nodes for 10 s, and took any error for a stop. If those 10 s ended during a request, the command succeeded although the node admitted the removed user.

**Fix.** A timeout or a refused secret proves no stop. **Test.** `TestRemovedNodeDoesNotCountAsStoppedAfterATimeout`.
