# The Python example never connected to a gateway that answered in over 500 ms

**Found by** a model tester of the examples. Its handshake also ignored the deadline of the call.

**Cause.** Only the command had the growing timeout of its attempt. The store of rueidis had the same fixed limit for its handshake.

**Fix.** One deadline covers the dial, the handshake and the command. The handshake still takes up to five round trips, so a call to such a gateway took 8 s.

**Test.** `TestHandshakeMayTakeLongerThanTheFirstAttempt`.
