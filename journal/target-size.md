# Runs at the target's size

The first run, of 0.5.0, showed that nothing is lost at that size, and that every recovery took time in proportion to all the data.
[Restart time](restart-time.md#a-bound-on-the-replay), [catch-up](catch-up.md#the-stored-log) and [the host's schedule](host-schedule.md) were the answers. The questions for the second run were whether they, sealed IDs, self-healing, fast moves and detours meet their targets across a network, and why the read p99 had been up to seven times the network's.

## Setup

64 shards of five nodes stored 500 million keys, 198 million holds and 657 million request IDs (first run: 626 million). They used TLS and the profile `fast`.
The servers were 48 virtual machines in three zones, with 3 vCPUs, 12 GiB and six or seven nodes each. So a node had 0.45 vCPUs, where the target's 15 machines give it 0.73. Their processors differ by up to a factor of two.
Twelve further machines with 4 vCPUs generated the load (first run: six with 8). All traffic went through tunnels in user space, whose idle round trip was 2 ms, and whose CPU time is in the shares below.

    leasekv config --tls --shards 64 --profile fast --request-id-retention 168h --listen-host 0.0.0.0 NAME=HOST@ZONE ...
    B="leasekv bench --threads 3 --keys 41700000 --key-prefix genNN: --allow-failures --json"    # on each generator
    F="--zipf 0 --hot-keys 0 --warm-up 0s --read-rate 50 --write-timeout 120s"
    P="--driver client --read-timeout 2s --write-timeout 2s --write-rate 2083"
    $B $P --read-rate 33333 --duration 10s
    $B $F --workload hold --write-rate 70000 --duration 238s
    $B $F --write-rate 125000 --duration 300s
    $B $P --read-rate 33333 --duration 45s
    $B $P --read-rate 8333 --duration 0    # beside all faults

To emulate a reboot, we removed the nodes' files from `/dev/shm` and dropped the page cache. `leasekv status --json` ran every 2 s to time the copies.

## Where the time went

The second run is commit dea00dcf, with the `shard resize` command of c2808fe3, and each cell is one run. **None of its 794 million checked answers was wrong.** The rows with an asterisk ran beside 100,000 reads and 25,000 debits a second, whose deadline was 2 s.
A limit divides the necessary CPU time among all vCPUs, at 0.3 us for a new key, 2.3 us for a debit, 10 us for a payment command and 3.5 s for a snapshot. The disks were never more than a quarter busy on average.

| Phase | 0.5.0 | Now | Limit | Half, 90% and all done after | User, kernel, disk wait, idle, steal, in % | Why the last were last |
|---|---|---|---|---|---|---|
| Storing the keys | 96 s | 95 s | 5 s | 95, 95, 95 s (generators) | 34, 35, 1, 25, 5 | No tail |
| Adding the holds | 298 s | 347 s, with 10 to 15 s to find the keys and a read-back | 69 s | 345, 347, 347 s | 46, 30, 1, 17, 6 | Slow machines were 3 to 6% idle. The median read took 0.27 s |
| Adding debits | 325 s for 427 million | 397 s for 446 million, likewise | 36 s | 394, 396, 397 s | 46, 31, 1, 15, 7 | The same. The generators dropped 0.8% from their full backlogs |
| Peak, Go client | Reads: p50 11 to 22 ms, p99 36 to 422 ms | Reads: p50 5 to 34 ms, p99 23 to 190 ms. Debits: p99 57 to 197 ms | A UDP echo: 4 to 25 ms, 15 to 143 ms | The median generator: 8 and 30 ms | 15, 46, 1, 31, 7 | The tunnels, and steal: the worst generator lost 2.5 of 4 vCPUs and lagged by 35 ms. The median one lagged by 2.5 ms |
| Loss of a zone* | At most 0.98 s for a read, 1.41 s for a debit | 1.08 s, 1.47 s | 1 s | | 11, 30, 1, 55, 3 | Elections |
| Its return after 25 s, until five copies* | 335 s | **33 s** | 8 s | 17, 29, 33 s (shards) | In that zone: 39, 40, 1, 17, 4 | Loading, on the slow machines |
| A cut between two zones for 26 s, with 8 generators inside them* | | At most 0.71 s for a read, 1.12 s for a debit | | | 16, 41, 1, 38, 5 | Finding the detours |
| Power loss everywhere, until reads* | 47 s (35, 44, 47) | **29 s** | 10 s before the first vote | 13, 21, 29 s (shards); five copies after 26, 32, 38 s | Up to 13 s: 56, 37, 1, 3, 4. From 21 s: 23, 42, 1, 28, 5 | Ten machines were still saturated after 20 s, when the others had loaded |
| An empty machine with seven nodes* | | 48 s | 8 s | 39, 48, 48 s (nodes) | On it: 33, 52, 0, 5, 9 | Its CPUs, at 160 MiB/s written. The tunnel took 0.4 of 3 |
| `restart` of two machines* | | 38 s | 16 s | Machines: 20 and 36 s | 16, 42, 1, 36, 5 | One machine at a time, so all 48 would take 15 minutes |
| A destroyed machine, from the start of self-healing* | | **31 s** | 4 s | 24, 31, 31 s (shards) | 16, 42, 1, 35, 6 | Not traced. The plan began about 39 s after the loss, with `replace_after=30s` |
| Growth to 80 shards* | 10 of 64 moves in 241 s | **292 s** for 165 moves of 10.7 GiB in all | 23 s at 30 MiB/s into each new shard | 136, 241, 286 s (moves) | 27, 43, 1, 22, 7 | The last three moves all went to one shard, in turn. The median second had a read p99 of 81 ms |
| Back to 64* | | **294 s** for 96 moves | The same | 112, 223, 282 s (moves) | 26, 43, 1, 22, 7 | Evenly slow. The median second had a read p99 of 141 ms, and the slowest read took 1.9 s |

## Targets

| Target | Result | What stands in the way |
|---|---|---|
| No payment misses 2 s when a zone, a link or a machine is lost, or during restarts and repairs | **Met:** none of over 8 million. 382,000 did, all between the power loss and the last shard's return | |
| Serving 15 s after a power loss, and never after 20 s (P5) | **Missed:** 29 s. Half of the shards meet 15 s | 2.3 GiB of data for each vCPU, on machines of unequal speed. Two fifths of the CPU time were the kernel's; in the smaller run, 19% of the samples were the first use of the virtual machines' pages. Shards that serve take CPU time from those that load |
| Five copies 20 s after a zone returns | **Missed:** 33 s. Half of the shards meet it | The same loading. The target's machines have 1.6 times the CPUs for each node |
| An empty node current in 3 s | **Missed** for seven at once: 7 s for each | Three vCPUs, which also carry the tunnel |
| Five copies within two minutes of self-healing's start | **Met** | |
| 30 MiB/s for a move, and two minutes for each resize | **Missed:** moves above 50 MiB reached 1.8 to 7.2 MiB/s, and 4 in the median | Moves are paced by spare CPU time, of which these machines had a fifth; we did not profile them. 91 moves of the growth had under 10 MiB, and still took 6 s in the median |
| No failed request during a resize | **Met** for the growth, whose slowest debit took 1.6 s. **Missed** for the shrink: 108 of 7.3 million debits failed as `backlog full` | Not traced. No slot was paused for more than 0.4 s |
| Read p99 of 2 ms, debit p99 of 5 ms | **Not measurable** through these tunnels | |
| Seven days of request IDs | **Not run:** 657 million are a day and a half | The time to write them: 1.2 million a second. A node had 1,005 MiB and 1.5 GB on disk, with four files of IDs of 55 MB each |

**The read p99** was 1.25 to 1.6 times the echo's on all twelve generators, and 1.1 to 1.35 times on the empty cluster. The factor of 4 to 7 did not recur, so its cause is unproven.
Here the worst generators were those with the most steal, and their echoes were as slow. What remains is probably the run queue: a gateway's threads waited in it for 1.0 s a second, and ran for 0.44 s.

## A quarter of the size

16 shards on 12 such machines, at f504653f, ran before the second run. No answer was wrong.

| Event | Result | What changed afterwards |
|---|---|---|
| Power loss everywhere | Reads after 22, 31 and 34 s. From 16 s on, the CPUs were 12 to 34% idle while shards lacked a majority | The first majority is spread over the machines |
| A zone returns | Five copies after 29, 35 and 35 s | |
| An empty machine | 55 s, in three waves of two transfers | A machine without leaders takes two for each CPU |
| A cut between two zones for 26 s | Go clients in those zones failed 25 to 35% of their debits, 31,000 in all | The Go client takes detours |
| `restart --all` | About 25 s for each machine | |
| Growth to 20 shards, beside that restart | 3 of 19 moves in 100 s | Moves read from a live export |
