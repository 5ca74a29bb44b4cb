# Submitting log writes: Linux AIO against a goroutine

## Problem

320 nodes each write up to 80 batches a second, and wake-ups dominate their CPU cost. A log write must not block the event
loop, which also serves reads.

## Measurements

One 32-vCPU virtual machine, Linux 7.3, one virtio disk, ext4 without a journal. Other builds ran meanwhile, so the numbers
are indicative. Each process ran the real event loop with `GOMAXPROCS=2`, and overwrote one 4 KiB block at a time for 3 s.
CPU is that of the processes; it omits kernel worker threads. Ranges cover 3 to 6 alternating runs.

320 processes, each attempting 80 writes/s (25,600/s):

| Method | Writes/s | Write p50 | Write p99 | CPU per write | Context switches | Call on the loop, p99 |
|---|---|---|---|---|---|---|
| AIO, `RWF_DSYNC`, eventfd | 12,100-17,900 | 18-27 ms | 25-33 ms | 108-124 us | 1.0-1.1 | 126-153 us |
| The same with `RWF_NOWAIT` (chosen) | 14,600-18,600 | 17-20 ms | 20-30 ms | 89-119 us | 1.0-1.1 | 123-151 us |
| AIO write, then AIO `fdatasync` | 16,600-20,700 | 15-19 ms | 28-39 ms | 125-142 us | 2.1-2.3 | 268-550 us |
| Goroutine, direct `pwritev2` with `RWF_DSYNC` | 20,900-25,000 | 2.5-9 ms | 19-42 ms | 690-980 us | 28-46 | 245-1,104 us |
| Goroutine, buffered write and `fdatasync` | 16,200-21,400 | 14-18 ms | 30-41 ms | 1,140-1,300 us | 56-57 | 1,250-1,652 us |

320 processes at 33 writes/s each (10,700/s), one run:

| Method | Write p50 | Write p99 | CPU per write |
|---|---|---|---|
| AIO, `RWF_DSYNC` | 0.6 ms | 3.5 ms | 148 us |
| AIO write, then AIO `fdatasync` | 1.0 ms | 11 ms | 216 us |
| Goroutine, direct | 2.0 ms | 86 ms | 834 us |

One writer takes 212 us per write with AIO, with no allocation, and 375 us with a goroutine
(`go test -bench DurableWrite ./internal/node/diskio`).

## Choice

AIO with `RWF_DSYNC | RWF_NOWAIT`. The goroutine reaches the disk's limit, but spends 14 to 22 cores to do it, against under 2.

## What we expected, and what we found

- **Wrong guess: AIO would reach the same sync rate.** It saturates at 12,000-18,000/s. The likely cause, not yet profiled: the
  kernel performs the sync half of each write in a worker on the CPU that took the disk interrupt, and this disk has a single
  queue. Splitting the sync off gains about 20%, for a second wake-up. Below the limit a write takes under 1 ms, so spacing
  batches to stay there should beat writing as often as possible.
- **It is durable.** During 14,087 AIO writes from one writer, `/sys/block/vda/stat` counted 14,087 cache flushes.
- **`io_submit` does not wait for the disk.** It took 25-40 us at the median while writes took 20 ms. With more writers than the
  device queue has slots (256) it could, hence `RWF_NOWAIT`; on `EAGAIN` a goroutine repeats the write. That never happened
  on this disk. On XFS it happened for 76 of 76 writes, presumably for the timestamp update, so XFS pays the goroutine's cost.
- **Journalled ext4 accepts the write on the loop.** On a loop device the call had a p99 of 0.18 ms. Beside a loop of 200 MiB
  synced writes, which raised the write p99 to 139 ms, it had a p99 of 0.56 ms and a maximum of 8.7 ms.
- **A killed process takes about 75 ms to exit**, against under 1 ms for one without an AIO context. That delays the restart of
  a crashed leader. In exchange, the kernel waits for the write in flight before it releases the directory lock.

io_uring was not tried.

## A submitter outside the scheduler

`io_submit` [can block](bugs/stalled-device-blocks-event-loop.md) after all, so it moved to a goroutine. Each write then woke Go's scheduler and its monitor thread.

| Option | Verdict |
|---|---|
| A raw call on the loop, with a watchdog that takes the loop over | Not built: a blocked raw call stops the next garbage collection, and with it every goroutine |
| io_uring with `IOSQE_ASYNC` | Not built: it also wakes a thread, containers often forbid it, and no code can run between the wait for a thaw and the write |
| **A goroutine that stays in the runtime's system call state** | One kernel wake-up for each write. [Measurements](cost-of-fixes.md#cheap-forms) |

That goroutine reads an eventfd, waits for a thaw, compares the clock with a deadline and submits, all with raw calls. It returns to the runtime only if the kernel refuses the write,
or if the write is so late that the label must announce it. XFS refuses most writes, so it gains little.

What went wrong: with `-race -cover`, the counters called the race detector without a processor, and crashed. Race builds make ordinary calls.
