# One launcher, and the race detector

**Launcher.** Chaos, the demo, the test clusters and the client's example each reserved ports, built the command line of
`leasekv local` and waited for it. Chaos and the demo also divided the CPUs, each in its own way. One rule covers both: the
supervisor starts on all CPUs but a given number, and the caller then moves to those that the supervisor does not use.

**Race detector.** `go test -race` saw only the test process, and nodes are child processes.

| Option | Result |
|---|---|
| One test with a race-built binary | Covers one scenario for ever |
| Exit status 66 or `halt_on_error` | Tests kill nodes and the supervisor restarts them, so a race would pass as a fault |
| `testcluster` builds with `-race` if the test is, and sets `GORACE=log_path` | Chosen: any test with a cluster can run that way, and a report file fails it |

The first run found no race, in all packages but the simulator and the demo, 14 chaos scenarios, `cmd/leasekv`, and
`test/{security,maintenance,redisclients}`. A program with a planted race shows that a report fails a test.
CI omits `internal/shard`, which has no goroutines and took 245 s, and `cmd/leasekv`, which took 271 s (on an overloaded host).
