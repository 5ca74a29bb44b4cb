# Idle connections made `/livez` fail

**Found by** a model tester of monitoring. With 64 open connections on a port without TLS, a serving node answered 503.

**Cause.** The connection limit refused every path.

**Fix.** The two health checks are answered, and the connection is then closed.

**Tests.** `TestHealthChecksAreAnsweredBeyondTheConnectionLimit`. The case passes on real processes.

**Cost.** None. Beyond 128 connections, new ones are still closed at once.
