# Without a monitor port, `leasekv user` confirms gateways without asking them

**Found by** a model tester of the access rules: 15 of 15 writes of removed users succeeded after the command had returned.

**Cause.** "No supervisor responds" counted as "no gateway".

**Fix.** The command then asks the gateway, whose `INFO` has the digest of the users that all its event loops enforce. Only a machine without nodes that refuses both connections counts as stopped.

**Test.** `TestUserCommandAsksGatewaysWithoutMonitorPort`.
