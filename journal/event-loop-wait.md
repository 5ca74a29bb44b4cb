# How the event loop waits

## Problem

320 node processes share one machine. At peak a leader wakes thousands of times a second, and an idle
follower four times. The work of one wake-up is a few microseconds, so its overhead decides both the
idle cost (target: under 1 core in all) and the read latency. Each obvious way to wait makes the Go
runtime add wake-ups of its own:

- An ordinary system call wakes the runtime's monitor thread (`sysmon`), which then polls every 20 us
  for a millisecond before it backs off.
- A raw blocking call looks like a running goroutine. The monitor never sleeps, and sends a preemption
  signal every 10 to 20 ms.
- A Go timer or read deadline wakes the monitor at each expiry.

The monitor sleeps for up to a minute if every processor is idle and no Go timer is due, and a wake-up
from the runtime's poller does not rouse it. So a loop that parks in that poller, takes its timeout from
a `timerfd` and makes only raw calls costs one context switch per event.

## Options

| Name | Wait |
|---|---|
| net | `net.Conn` with a goroutine per connection, on the runtime's poller |
| syscall | `epoll_pwait2` as an ordinary system call |
| raw | `epoll_pwait2` as a raw system call |
| park | The epoll descriptor in the runtime's poller, timeouts from a `timerfd` |
| park, Go timer | The same with `SetReadDeadline` |
| hybrid | raw above 1,000 waits a second, otherwise park |

All figures are from one 32-vCPU virtual machine that was compiling and testing at the same time (load
average 30 to 120). Context switches are reliable under that noise; times are only indicative. CPU time and
switches are sums of `/proc/PID/task/*/schedstat`. `GOMAXPROCS` is 2 unless stated. The variants were
patches of a few lines to `poller.wait`.

**An echo server with one connection.** CPU time and context switches per request, median of 3 runs of 2 s:

| Wait | 4 requests/s | 200 requests/s | 6,000 requests/s |
|---|---|---|---|
| net | 240 us, 3.0 | 212 us, 3.0 | 96 us, 2.8 |
| syscall | 1,020 us, 22.9 | 487 us, 10.4 | 60 us, 1.3 |
| raw | 3,769 us, 50.5 | 169 us, 2.0 | 47 us, 1.0 |
| park | 135 us, 1.0 | 119 us, 1.0 | 48 us, 1.0 |
| hybrid | 151 us, 1.0 | 132 us, 1.0 | 46 us, 1.0 |

**An idle cluster of 64 x 5**, with the supervisor, one run of 4 s each:

| Wait | Cores | Switches/s | Resident memory a node |
|---|---|---|---|
| syscall | 2.11 | 54,620 | 12.8 MiB |
| raw | 3.13 | 65,239 | 12.7 MiB |
| park, Go timer | 0.27 | 2,982 | 12.7 MiB |
| hybrid (parked) | 0.21 | 1,707 | 12.7 MiB |
| hybrid, `GOMAXPROCS=32` | 0.26 | 1,914 | 14.0 MiB |

**64 x 5 at 400,000 reads/s and 25,000 debits/s**, 200,000 keys, alternating runs of 6 s. The generator's own
lag was most of each p99, so only large differences mean anything:

| Wait | Runs | Node cores | Read p50 | Read p99 (median) |
|---|---|---|---|---|
| syscall | 3 | 7.9-17.1 | 1.25-24.8 ms | 44-137 ms (56) |
| park | 7 | 6.8-15.6 | 0.25-2.53 ms | 2.8-33 ms (9.5) |
| park, `GOMAXPROCS=1` | 3 | 8.0-15.7 | 0.24-1.15 ms | 2.4-12 ms (9.2) |
| hybrid | 7 | 8.5-14.8 | 0.22-2.34 ms | 2.9-34 ms (7.9) |
| hybrid, `GOMAXPROCS=8` | 3 | 10.4-14.8 | 0.21-0.99 ms | 2.4-10 ms (9.0) |

## Choice

Hybrid. Parking with a `timerfd` is what meets the idle target. The guess that parking would be much
dearer than a raw wait under load was wrong: the echo server cannot tell them apart. The raw mode stays
because it saves three system calls per wake-up, and because hybrid had the lower p99 in 4 of 7 pairs of
runs and a p50 no higher than park's in 6. That is weak evidence. If a quiet machine shows no difference, delete the
raw mode.

The loop's epoll set is nested in a second one, which is the one in the runtime's poller, and is disabled
there while the loop is busy. Otherwise each event would also wake a thread that sits in the runtime's poller.

`GOMAXPROCS` is 2. More processors cost 1.3 MiB a node and gained nothing measurable. With one, a disk job
or an admin request would hold up the loop for a time slice of 10 ms, and the loop could not use the raw wait.

The garbage collector keeps its defaults. The loop does not allocate and the table is off the heap: four sampled
nodes each collected once or twice in 15 s at peak load, and the sampled cycle paused for 0.13 ms. A raw wait
does not delay a collection, because the preemption signal ends it with `EINTR` and the loop returns to Go
code before it waits again.

## What went wrong

The first version woke the monitor only on entering the raw mode. A loop that went from idle straight to
iterations of several milliseconds never reached 1,000 waits a second and never parked. The monitor stayed
asleep, nothing polled the network for other goroutines, and a goroutine's socket got no answer for the 20 s of
the test. The loop now makes one ordinary system call after each 32 ms in which it did not park
(`TestSaturatedLoopDoesNotStarveOtherGoroutines`).

## Not tried

io_uring. [cost-of-fixes.md](cost-of-fixes.md#cheap-forms) has the later trials of raw waits and of the vDSO.

## Read size of a lagging loop

One iteration read at most 32 KiB from a client connection. With the 300 ms lag of F1, a shard at peak receives
about 70 KiB in that time on one pipelined connection, so its backlog grew for as long as the lag lasted. A larger
fixed size would let one heavy client delay the others in every iteration. So the size grows only after an iteration
of 50 ms or more, and the ready connections then share 256 KiB. In `leasekv chaos f1-lag --shards 2`, one run each on
a busy machine, read p99 fell from 8.7 s to 2.3 s and p50 from 639 ms to 471 ms.

## Two savings in each wake-up

The nodes used 14.2 cores at peak, against a target of 14. On the leaders' CPUs, 16% of the samples were in our process, spread
thinly: the largest functions of the Raft core were those that a lease read does not need, run on a cold cache.

- **One timer for many waits.** Each `epoll_pwait2` with a timeout starts and cancels a kernel timer. A busy loop now arms its
  `timerfd` only when the deadline moves earlier, and waits without a timeout.
- **No replica pass after lease reads.** An iteration with only client events, before its deadline, omits the process function
  if the server has proposed nothing. That is what an idle loop would have done by sleeping. The lease check still reads the clock.

Node cores at peak, alternating runs of 4 s. Steal, in parentheses, lowers the count, because late requests share wake-ups.

| Variant | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Neither | 12.1 (6.5) | 13.4 (1.4) | 13.3 (2.5) |
| The timer | 12.4 (3.9) | 13.1 (0.6) | 13.4 (0.5) |
| Both | 11.6 (6.4) | 12.7 (0.9) | 13.0 (0.7) |

At equal steal (13.9 at 0.9 before), the timer saves about 0.6 cores and the omitted pass 0.4. Read p99 followed the generator's lag
in every variant. Rejected, in runs with a steal below 1: always parking used 14.8 cores, which settles the question above in favour of
the raw wait; 13 leader CPUs instead of 16 used 13.1, but ten times peak needs them. Turning preemption signals off showed no gain through the noise.
