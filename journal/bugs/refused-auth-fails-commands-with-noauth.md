# node-redis got `NOAUTH` from a gateway that started before the other machines

**Found by** a model that checked [the first term of a gateway's users](replaced-machine-admits-former-users.md), in a restart of a secured cluster whose machines started 6 s apart. Release 0.4.0 held the request.

**Cause.** The library sends queued commands behind its `AUTH`. That got `TRYAGAIN`, but the commands got `NOAUTH`, which applications do not retry.

**Fix.** After an `AUTH` that has failed for unconfirmed users, the connection's commands get the same error, until its next `AUTH`.

**Test.** `TestCommandsAfterAnAuthWithUnconfirmedUsersGetItsError`.
