# The supervisor killed or forgot gateway processes

**Found by** a model tester. A gateway that relayed TLS connections was killed 10 s after `restart`, and by the second reload. After an edit of `gateway_port`, a reload left the old gateway running.

**Cause.** Heartbeats ended with the event loops. `Pdeathsig` follows the parent thread, which `execve` makes the main thread, and the next `execve` ended that. Inherited gateways were only reaped.

**Fix.** A relaying gateway sends heartbeats. The main thread starts the gateways and calls `execve`. The supervisor adopts inherited gateways, passes them on and stops them. It stops one at once if it waits for a successor on another address, which `/proc` shows also for a gateway of 0.4.0.

**Tests.** `TestTLSConnectionOutlastsEveryReplacementOfItsGateway` and `TestReloadStopsAGatewayThatNoneReplaces`.

**Cost.** Each process has one more idle thread.
