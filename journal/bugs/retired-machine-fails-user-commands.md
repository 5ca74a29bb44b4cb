# A retired machine that is switched off makes every `user remove` fail

**Found by** a model tester of the security procedures.

**Cause.** The document keeps a machine without nodes, whose gateway serves while it runs. Its silence counted as a failure.

**Fix.** The command still names such a machine, but fails only if its gateway accepts a connection. One that is merely cut off from the operator is thus named without a failure.

**Test.** `TestRetiredMachineAuthenticatesOnlyWhileItsGatewayListens`.
