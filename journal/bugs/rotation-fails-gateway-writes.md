# The last step of a rotation made writes uncertain

A model tester of the clients pipelined `INCR` through a gateway. At `user revoke-previous` of the gateway's user, and at `certs remove-old-authorities`, 200 to 800 writes of another user got `UNCERTAIN`.

The gateway's connections to the nodes kept the secret or chain of their handshake, so the nodes closed them with writes in flight. The Go client did the same.

Both now poll their credentials every second. At a change, new requests take new connections, and the old ones close after their last reply. A program's own `GetCredentials` is polled only if it sets `IsPolled`, because it may be costly.

Tests: `TestWatchSourceReportsEachNewLoginUntilAResultIsNotPolled`, `TestRetiredConnectionsAnswerTheirWritesAndTakeNoMore`, `TestClientReconnectsWithANewPolledSecret`, `TestGatewayClosesTheConnectionsOfItsPreviousSecret`.
Cost: Two small files are read every second. A secret that is revoked within a second of its replacement still closes the connections.
