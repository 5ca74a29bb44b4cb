# The gateway of a wiped machine admitted a removed user

**Found by** a model tester of restores. A machine started on an empty directory while the others were paused for 1.3 s. A user whose removal every machine had confirmed then wrote through its gateway.

**Cause.** The supervisor waits only 1 s for the document. Without one, the gateway used the installed `users.toml` until a later poll. That could take over 5 s, because the supervisor could select its own node for ten polls in a row.

**Fix.** A machine's gateway without a stored document answers `TRYAGAIN` until it has one, or until a shard's majority responds and no node has one. Every second poll asks another machine.

**Tests.** `TestGatewayOfAWipedMachineAdmitsNoUserUntilItHasTheDocument`, `TestGatewayOfAClusterWithoutAGroupAdmitsTheUsersOfItsFile`, `TestEverySecondPollAsksAnotherMachine`.

**Cost.** In a secured cluster without a configuration group, a gateway admits clients only once it has reached the admin ports of such a majority.

## The nodes

The empty nodes still used the installed file until that poll, and could catch up before it. A supervisor that starts without a document and without node files now creates `configuration/document.unconfirmed`.
While that exists, a node without a document admits no user on its client port. The supervisor removes it by the gateway's rule. It is a file, because the next start finds node files.

**Tests.** `TestNodesOfAWipedMachineAdmitNoUserUntilItHasTheDocument`, `TestEmptyNodesOfANewClusterAdmitTheUsersOfTheirFile`.

## The admin and monitor ports

They admitted every user of the installed file, or of a restored snapshot. While the users are unconfirmed, they now answer 503 to every role below `admin`. Machines' certificates and the health checks are unaffected.

**Test.** `TestAdminAndMonitorPortsAdmitOnlyAnAdminWhileUsersAreUnconfirmed`.

**Cost.** Prometheus reports such a machine as down until it reaches the others, unless it scrapes as an admin.

**Open.** A former admin secret still works there: `TestKnownIssueAdminPortOfAWipedMachineAdmitsARevokedSecret`. Compare a machine whose peers are cut off and have revoked the secret with the last machine of a destroyed cluster, in which the secret is valid.
Both have the same files and get the same requests. The second must admit `recover --start-empty --remove-unreachable` with that secret, so the first admits it too.
