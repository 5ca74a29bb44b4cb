# The cluster simulator

## Problem

The simulator of one shard runs `internal/shard` alone. The command server, the gateway, the router, the supervisor and the plans, about 35,000 lines, met each other only in tests on real processes, which take a minute and do not replay. Most records in `bugs/` are from those parts.

## Options

| Option | Change of the product | Result |
|---|---|---|
| Interfaces before the event loop and the clock, and plans rewritten as step functions | About 200 reads of the clock and 20 goroutines below the admin port, and all of `internal/ops` | Not built. It leaves out the supervisor, the admin server, TLS, the service's sockets and the Go client, and each later feature must keep to the style |
| `testing/synctest` | The same interfaces | Not built. It controls time, but neither the order of goroutines nor that of maps |
| A deterministic Go runtime and a simulated kernel, through `go build -overlay` | One build tag in `diskio` | **Chosen** |

A seed has the same fingerprint in each run, with or without a trace, which a test checks. `println` makes no simulated call, so it can be added to a failing seed without changing it. The plans run unchanged, so they were not rewritten, and later ones can be ordinary blocking code.

The price is about 50 patches of the standard library, as regular expressions. A patch without a match fails the build and names its file. A new release of Go will need some of them adapted. The overlay cannot replace files in the module cache, where `GOTOOLCHAIN=auto` puts a downloaded release.

## What determinism needed

- **One thread and one FIFO queue,** without the monitor thread and so without preemption. A process is a set of goroutines, and a pause or kill keeps them from being scheduled.
- **Time advances** by 25 ns for each reading, or the probe for a stopped clock would find one, and by 50 ns for each system call. Each wait for events takes 4 to 8 µs, so a busy loop ends too.
- **The collector** runs only when every goroutine is blocked. It clears no pool and runs no finalizer, which would close a simulated descriptor in the real kernel.
- **Maps with pointer keys** get a constant hash. Otherwise their order depends on addresses, and a traced run, which allocates more, differs from the run that it should explain.
- **Stacks** have 128 KiB and never shrink, because the kernel holds addresses of stack variables while a call blocks.
- **Package-level variables** such as the supervisor's spawn queue, the boot ID and `os.Args` are swapped at each switch of the process. The build finds them by their declarations.
- `os.NewFile` calls `fcntl` through the runtime, and `os` raises a real SIGPIPE for descriptors 1 and 2. Both were found by failures.

The devices of the first simulator could not be reused: `vfs.Memory` is above the system calls, and the product also calls `os` directly. The load and the checks of the chaos tests could, and so could the first simulator's sweep and report.

## Speed

A seed simulates 10 to 30 s and about 450,000 system calls, on a host with a load of three to six times its CPUs. It takes 2.2 to 3.3 s of CPU time with a focus, and 4 to 5 s with all options and final phases. The profile is flat: 30% Go runtime, 8% page faults and other kernel time, 7% simulated kernel, and no package of the product above 3.2%.

| Change | Gain |
|---|---|
| No ML-KEM in TLS handshakes, and TLS in 15% of the seeds instead of 25% | Handshakes were 22% of six seeds, two of which had TLS. Not measured alone |
| 60 instead of 200 payments in one search for a linearization | The search was 15% of ten seeds. Not measured alone |
| Huge pages for the heap | None: 441,000 page faults became 21,000, and four seeds took 12.5 to 13.2 s before and 13.2 to 13.7 s after. Removed |

So 200,000 seeds take about 250 CPU hours there. The first simulator remains the tool for rare interleavings within a shard.

## Planted bugs

Each is a patch in the overlay, and needs no switch in the product. A count is of seeds with the focus of the test.

| Bug | Check | Detected in |
|---|---|---|
| [A scan over two gateways never ends](bugs/gateway-scan-never-ends.md) | `liveness` | 4 of 12 |
| [The feed reorders a moved key](bugs/feed-reorders-moved-key.md) | `feed`, `cut` | 3 of 12 |
| [`user` does not wait for gateways](bugs/user-command-skips-gateways.md), planted for every cluster | `access` | 3 of 5 |
| [A supervisor restarts a removed node](bugs/supervisor-restarts-removed-node.md) | `process-failure` | 3 of 12 |
| [A new directory is not synced](bugs/new-directory-counted-without-sync.md), planted for every directory | `liveness` | 2 of 12 |
| [A hedged read of a moved slot never ends](bugs/hedged-read-of-moved-slot-never-ends.md) | `liveness` | 2 of 62, so CI omits it |

`defect.CutIgnoresMoves` was not detected in 62 seeds with two shards. It needs a whole move between the copies of one export.

## Findings

About 2,700 seeds ran while the simulator and the product were changing.

| Bug | Seeds |
|---|---|
| [A node panicked at a replaced entry without a command](bugs/replaced-timestamp-entry-panics.md) | 1 |
| [A restart waited forever for a shard that had started](bugs/restart-waits-for-started-shard.md) | 4 |
| [A write waited for the dead leader of an emptied shard](bugs/write-waits-for-emptied-shard.md) | 1 |

The other failures were checks that refused a documented outcome: an unclean stop, two successors of one gateway, the warnings of saved writes and of recent crashes, a cancelled plan, a machine without nodes and so without a gateway, and the timestamp 0 after a move to a shard of the previous feature version.

No counter shows that the bursts of reads reach the gateway's admission, or that the bulk writes cause a catch-up from the stored log. They are sized to.
