# The simulator took all memory of its host

**Found by** a run of `TestEveryDefectIsDetected`, which the kernel killed at 121 GB. An earlier hang at 124 GB had stayed unexplained, and may have had this cause.

**Cause.** The collector ran at 600% without a limit. With `gctrace`, 15 to 35% of the heap survived each cycle, so each target was about twice the previous one, although 1 MB was live at the end. What survives one cycle was not identified; pools and finalizers have that effect.

**Fix.** A soft limit of 2 GiB and 128 MiB for each worker.

**Test.** `TestTunedCollectorBoundsTheHeap` checks that the limit is set.
