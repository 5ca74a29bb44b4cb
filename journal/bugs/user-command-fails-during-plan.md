# A user command failed because a plan was starting a node

**Found by** a model checker of the fixes for users. `user set-role` exited with 1 and named a healthy machine as unconfirmed, in 2 of 44 commands during `member move` and `shard resize`.

**Cause.** The document lists a new node before its process listens. The command gave up on every node that had not answered the offer of the document.

**Fix.** While a plan runs, it asks a silent node for 10 s, like any other. A node that refuses connections and that a later document omits needs no confirmation; its machine must still have stored the change.

**Cost.** With a running plan and a machine that is down, the command fails up to 10 s later.

**Test.** `TestUserCommandWaitsForANodeThatAPlanHasAdded`.
