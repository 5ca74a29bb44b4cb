# `go test ./...` on two cores

**Problem.** The README's test command must pass on two cores. In a fresh clone it took 27 minutes, and `internal/check/sim` reached the limit of 10 minutes for a package before most of its tests had run.
Two packages run at a time, so each has about one core. The next longest were `cmd/leasekv` (453 s) and `internal/check/chaos` (384 s), which mostly wait for elections.

| Option | Result |
|---|---|
| Make the simulator faster | The profile is flat: a seed takes about 130 ms, of which allocation is a sixth. No single change could halve it |
| Fewer seeds, or a longer timeout in the README | Rejected: the first weakens the test, and users type the plain command |
| Run the three large sweeps in two packages of their own, with the collector setting of `leasekv-sim` | Chosen. On two cores, the packages took 307, 167 and 98 s. The setting's own gain was not measured |

**A wrong start.** The first run had a limit on virtual memory. Nodes then cannot map their sparse key tables of 264 GiB, so they warn, and the gateways forward every read.

**The fixture of a whole cluster** (`test/formats`) has fixed ports on a loopback address of its own, because the logs and the configuration document store addresses. Rewriting those would have tested the rewriter.
As a `tar` file it takes 79 KB instead of 33 MB. A control deletes its shared log, and expects the last write to be missing.
