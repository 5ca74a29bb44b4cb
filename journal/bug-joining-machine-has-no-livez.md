# A joining machine has no `/livez`

**Found by** a model tester of the operator's tools. A supervisor with `--join` prints `ready`, but opens no monitor port until it has a node. A liveness probe would restart it.

**Cause.** Its host, `listen_host` and port number come from the layout that `member` commits later.

**Fix.** Open, and not attempted. It needs a new option for the address, because binding all interfaces would expose a port that the operator did not configure.

**Tests.** An expected failure in `test/knownissues`.
