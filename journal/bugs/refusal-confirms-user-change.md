# `user remove` takes a refusal of the operator as a confirmation

**Found by** a model tester of the security procedures. A machine that had missed a rotation of the admin secret kept a removed user, and the command exited with 0.

**Cause.** Every refusal counted as an applied change of the own user of the operator. That of a monitor port counted as a missing supervisor.

**Fix.** A refusal counts only if the change revokes the secret of the operator, and the machine accepted it just before. A supervisor also no longer waits for a silent machine before it applies a newer document.

**Test.** `TestRefusalConfirmsUsersOnlyOnAMachineThatHadAdmittedTheOperator`, `TestOperatorCanRevokeItsOwnSecret`.
