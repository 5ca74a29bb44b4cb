# A joining machine had no `/livez`

**Found by** a model tester of the operator's tools. A supervisor with `--join` printed `ready`, but opened no monitor port until it had a node. A liveness probe would restart it. So did a retired machine after a restart.

**Cause.** Its host, `listen_host` and port number come from the layout that `member` commits later.

**Fix.** Until then it predicts them: the source address of its route to the listed machines, their common `listen_host`, and the first free monitor port after those of the machines on its host.
The operator has not named that address, so it serves only the two health checks, with TLS in a secured cluster. It moves when the list of machines changes, because a new member may need its port. A failure is logged and retried.
A retired machine uses its known address. An option for the address was rejected, because the default would stay broken, and so was binding all interfaces.

**Tests.** `TestMachinesWithoutNodesAnswerTheHealthChecks`, on real processes. Addresses other than loopback were checked once, in a network namespace.

**Cost.** Name resolution delays the `ready` of such a machine by up to 2 s. If several machines share a host behind address translation, the prediction does not count them, and can take the monitor port of one that is stopped.
Start the joining machine last there.
