# A loading node stayed on the followers' CPUs while its shard waited for it

**Found by** the [30-minute chaos run](../soak.md#31-minutes-on-16-cpus-at-60695859), as a violation of P5 with 24.8 s.

**How it showed.** Two nodes of a shard were down, and a third restarted. It heard the leader, which gave up for lack of a majority 2 s later.
The node then took 31 s to load on the 6 saturated CPUs of the followers. Two nodes that started later loaded in 5 s each.

**Cause.** The [placement](../cpu-placement.md) decided once, E/20 after the start. A single append kept the node on the followers' CPUs for its whole load.

**Fix.** The node repeats that check until it has loaded, and moves to all CPUs once it has heard of no leader for about E/10.
The move no longer waits for a second timer, which took another iteration of a lagging event loop. A node whose leader stays is placed as before.

**Test.** `TestLoadingNodeTakesAllCPUsOnceItsLeaderIsLost` fails without the fix.
On processes, with busy loops on the followers' CPUs, a leader lost its majority around the restart. In two of four runs of 60695859 the node stayed there, and the election came 45 and 48 s after its start.
With the fix it came 11 to 12 s after the start of the load, in all eight runs. Beside a leader with a majority, the node stayed on the followers' CPUs.
