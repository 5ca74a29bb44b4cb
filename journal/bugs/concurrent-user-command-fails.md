# The earlier of two concurrent `user` commands failed

**Found by** a model tester of the core. The command waited 10 s, named healthy machines as unconfirmed, and exited with 1. It then replaced the operator's `users.toml`, which the later command had written, with its own older users.

**Cause.** Only the digest of the command's own users counted, and a process can skip that version.

**Fix.** While it waits, the command reads the configuration group, and also accepts the users of later documents of the same epoch. A higher revision alone would not do, because an offline edit can lack the change. It keeps a `users.toml` that has become newer meanwhile.

**Test.** `TestUserCommandAcceptsTheUsersOfALaterCommand`.
