# A stopping leader exits slightly after 2 s

**Found by** a model tester of planned handovers. While a client kept sending, the leader exited 2.07 to 2.12 s after SIGTERM. a048044 took 2.11 s.

**Cause.** `stopTimeout` gave the whole 2 s to the handover and the redirects. Closing and sealing the directory followed, and took 45 to 80 ms.

**Fix.** The last 250 ms of the limit are reserved for the exit, also on slow links.

**Test.** `TestLeaderStopsWithinTwoSecondsWhileAClientIgnoresRedirects`. In the tester's script the leader exited after 1.82 to 1.87 s in eight runs. A reserve of 200 ms gave up to 1.97 s on busy CPUs.

**Cost.** A handover and the redirects have 250 ms less. With link delays of 150 to 800 ms or a lag of 300 or 500 ms, a successor led by the time of the exit in 14 of 14 runs, as before.

## A stalled disk

**Symptom.** On a frozen file system the leader still ran 6 s after SIGTERM, while the other nodes answered reads. With `fault disk --delay=8s` it exited after 8.1 s.

**Cause.** After its loop, the node waits without a limit for the write in flight, its history files and the seal.

**Attempt, undone.** The node closed its ports, and exited with status 1 and without the seal at the limit, once a write or the closing as a whole had taken 1.5 s. With the injected delay of 8 s, the leader exited after 1.82 to 1.84 s in six runs.

A model tester of that change found that a slow disk sufficed. With cache flushes of 0.3 to 0.5 s, the write in flight, a running job and the two syncs of the seal together exceeded the limit.
The leaders exited without the seal, and after a reboot and `chmod -R` the shard was down until `leasekv recover`. Without the change, the tester's script passes with sequential and concurrent stops, in one run each.
A timer that each completed operation resets was not tried, because no timer ends the process on a real stall.

**Open: the kernel delays the exit.** Linux ends a process only when all its threads have ended, and no signal interrupts a thread that waits for a local disk. On Linux 6.18 with ext4, the process still existed 3 s after SIGKILL in each of these cases, and ended within 0.1 s of the disk's return:

| Stall | Signals | Wait of the remaining threads, in state D |
|---|---|---|
| Frozen file system | SIGTERM, SIGKILL | `percpu_rwsem_wait` in `pwrite` |
| Frozen file system | SIGKILL alone | `percpu_rwsem_wait` in `openat` |
| Block device that completes no write | SIGTERM, SIGKILL | `io_destroy`, for the write in flight |

A write can be in flight before the signal arrives, so no handling of SIGTERM avoids that wait.
The process keeps the directory lock, as it must while its write can still complete, and its supervisor waits for it. `stalled_disk_delays_exit` in test/knownissues shows it.
