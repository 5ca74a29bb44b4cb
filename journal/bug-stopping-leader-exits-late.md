# A stopping leader exits slightly after 2 s

**Found by** a model tester of planned handovers. While a client kept sending, the leader exited 2.07 to 2.12 s after SIGTERM. a048044 took 2.11 s.

**Cause.** `stopTimeout` gave the whole 2 s to the handover and the redirects. Closing and sealing the directory followed, and took 45 to 80 ms.

**Fix.** The last 250 ms of the limit are reserved for the exit, also on slow links. The exit still waits for the disk: the kernel ends no process during a sync.

**Test.** `TestLeaderStopsWithinTwoSecondsWhileAClientIgnoresRedirects`. In the tester's script the leader exited after 1.82 to 1.87 s in eight runs. A reserve of 200 ms gave up to 1.97 s on busy CPUs.

**Cost.** A handover and the redirects have 250 ms less. With link delays of 150 to 800 ms or a lag of 300 or 500 ms, a successor led by the time of the exit in 14 of 14 runs, as before.

**Open.** On a frozen file system the leader still ran 6 s after SIGTERM, while the other nodes answered reads. No fix was tried. `stalled_disk_delays_exit` in test/knownissues shows it.
