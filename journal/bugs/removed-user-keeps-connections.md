# Idle connections of a removed user stayed open

**Found by** a model tester of security. All 50 were open 15 s after `user remove`, and counted toward the connection limit.

**Cause.** A login was checked again only at the next input.

**Fix.** The node checks all logins after a change of the users, 32 in an iteration.
A related defect: `HELLO ... AUTH ... SETNAME` authenticated before it refused an invalid name. It checks the name first.

**Tests.** `TestRemovingAUserClosesIdleConnections` and `TestHelloWithAnInvalidNameDoesNotAuthenticate`. In the rerun none of the 50 stays open.

**Cost.** A map entry for each authenticated connection.
