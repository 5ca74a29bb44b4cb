# `user list` omitted a user that the machines admitted

**Found by** a model tester of the operator's tools. A user was removed before `adopt`, and the file was not copied to the machines. Afterwards `user list` omitted it.

**Cause.** Until the first `user` command after `init` or `adopt`, each machine enforces its own `users.toml`, and the list showed the operator's. Nothing says which of them is current, so `adopt` cannot choose.

**Fix.** In that state, `user list` exits with 1 and names the machines whose nodes report other users.

**Test.** `TestUserListFailsWhileMachinesEnforceAnotherFile`.
