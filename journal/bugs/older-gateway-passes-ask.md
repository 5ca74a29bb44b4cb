# A gateway of 0.4.0 passed ASK to its client

**Found by** a model tester of the core. After the slot of a stream key's tag had moved, `XREAD` through a gateway of 0.4.0 got `ASK` from the nodes of this release. Consumers expect `NOFEED` there.

**Cause.** Only a gateway of this release follows `ASK`, and a node could not tell the releases apart on a serial connection.

**Fix.** A gateway now always sends a second library name, `leasekv-gateway-serial` if it does not pipeline. A connection with only `leasekv-gateway` gets `NOFEED` instead of `ASK`. It costs one command in the handshake of a serial connection.

**Test.** `TestConfirmationDoesNotPauseTheConnectionOfAGateway`, and a move behind a real gateway of 0.4.0.
