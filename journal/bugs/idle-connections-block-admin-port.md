# Idle connections excluded the clients of an admin port

A model tester of the limits opened silent connections to admin and monitor ports without TLS, and `status` failed until they timed out after 5 s.
A model checker noted that each gateway without a supervisor keeps a connection. 64 of those on one port excluded everybody else, also other gateways, which stop serving after 30 s without confirmed users.

A port without TLS counted a connection from its start. With or without TLS, idle connections could reach the limit of 64.

Both kinds of port now admit a connection at its first request, and evict an old silent one beyond 128. Above 48 admitted connections, a response closes its connection.
The cost is a TLS handshake for each request of those further clients. No run had that many real gateways.

Tests: `TestIdleConnectionsExcludeNoClient`, `TestKeptConnectionsExcludeNobodyFromAnAdminPort`.
