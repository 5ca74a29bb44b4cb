# The simulator took all memory of its host

**Found by** a run of `TestEveryDefectIsDetected`, which the kernel killed at 121 GB. An earlier hang at 124 GB had stayed unexplained, and may have had this cause.

**Cause.** All sessions shared one pool of requests. A run that kept a pointer to a released request thereby kept the run that used it next, and so on. Disabling the pool took the live heap of one sweep from over 20 GB to 0.9 GB. The first guess was the setting of the collector, and a soft memory limit did not help.

**Fix.** Each group has its own pool. A node has one group, so nothing changes there.
The limit is needed too. With that fix alone, `serviceseeds` took 32 GB within 25 s on 7 CPUs. With a soft limit of 2 GiB and 128 MiB for each worker, it stayed at 2.9 GB, and was no slower.

**Test.** `TestGroupsShareNoRequest` and `TestTunedCollectorBoundsTheHeap`.
