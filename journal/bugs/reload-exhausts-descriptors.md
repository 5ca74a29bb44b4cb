# A reload with TLS ran out of descriptors

With an `RLIMIT_NOFILE` of 8,192, a gateway admitted 6,144 connections. After a reload with 6,000, 3,825 hung and were closed after 30 s. The former process relays each TLS connection through a Unix socket, and so needs two descriptors.

**Fix.** With TLS, the limit is half as high, so a client is refused when it connects, with the reason. `TestReplacementKeepsAllTLSConnectionsThatTheDescriptorLimitAdmits` fills the limit and replaces the gateway.

| Way to keep the old limit | Obstacle |
|---|---|
| One socket for all relays | The successor would need connections without descriptors, with flow control of their own |
| Pass the TLS keys | It needs our own record layer ([handover](../gateway-handover.md#tls)) |
| The former process serves the rest | Nobody waits for it to apply a change of users |
