# Lagging nodes never completed a TLS handshake

Found by a model tester.

- **Symptom.** With 700 ms of lag on every event loop, a restart of two followers or the end of a certificate rotation left the shard without a leader.
- **Cause.** The handshake takes about nine iterations of the loops, and had 5 s in all.
- **Fix.** Each step of TLS restarts that timeout, up to 20 s in all.
- **Tests.** `TestHandshakeThatAdvancesOutlastsStepTimeout`.
- **Result.** On real processes, a leader served after both triggers.
- **Cost and limits.** A slow sender can hold one of the 256 pending connections for 20 s. Removing an authority still closes all its connections at once.
