# Frozen clocks

## Problem

Stale reads from an isolated leader whose clocks froze. Real processes, default timing, a read every 50 ms, one run each:

| Freeze | 84f4b83 | Now |
|---|---|---|
| 6 s | 56 | 0 |
| 15 s | 230 | 0 |
| 15 s, first read after it ends | 134 | 0 |

Writes to a frozen leader also hung, because batches and timeouts wait for the clock.

## A freeze that the process cannot see

Only margin helps, so `max_clock_pause` is 7 s and the lease 2.94 s. A leader used to step down when its lease ended,
which would now turn 3 s of silence into an election. It waits for max(0.7 E, lease) instead: 7 s, against 6.92 s before.
Three pauses of all followers for 2 s caused no election and no read outside the lease. A file that omits the key, and
whose timeout leaves no lease with 7 s, gets 3 s, because it must still load.

## A freeze that the process can see

| Option | Result |
|---|---|
| Compare with the previous reading | Free, but after an idle period the previous reading predates the freeze, so the first read passes. |
| Read both clocks twice | 650 ns more for each lease check (`BenchmarkSystemNow`, loaded host). |
| Read `CLOCK_MONOTONIC` through the vDSO until it changes | 72-76 ns (`BenchmarkSystemIsRunning`), against about 16 µs of CPU for a read. Chosen. |
| Step down at the first observation | Simplest, but a brief freeze costs an election, and a freeze of all nodes an outage. |

One observation voids the lease and all rounds sent before the clocks run again. The leader counts iterations as
milliseconds, so its timers work: isolated, it refused a read after 1.50 s and ended a write after 1.72 s. Its heartbeats would
then keep it in office without a lease or log time, so it hands over after the quorum timeout (5.5 s measured, under writes).

On a source such as jiffies, a stopped clock looks like a running one for a whole tick. Waiting for the tick
would block the loop for 1-10 ms at each check, and skipping the probe would be unsafe. Such a node uses quorum reads.

The probe would make the fault tests of the pause margin and of the boot clock pass trivially. They now inject
freezes that the probe cannot see, as when a hypervisor stops the process too.

The first planted defect only kept the lease after an observation. 20,000 seeds did not find it, since
the counted iterations also end the lease and the term. It now disables the probe, and unit tests cover the voiding.
