# The first run at the target's size

This is release 0.5.0. It showed that nothing is lost at that size, and that every recovery took time in proportion to all the data.
[Restart time](restart-time.md#a-bound-on-the-replay), [catch-up](catch-up.md#the-stored-log) and [the host's schedule](host-schedule.md) are the answers. The run has not been repeated since.

## Setup

64 shards of five nodes stored 500 million keys, 198 million holds and 626 million request IDs, which is 69 GB for each replica. They used TLS and the profile `fast`.
The servers were 48 virtual machines in three zones, with 3 vCPUs, 12 GiB and six or seven nodes each. So a node had 0.45 vCPUs, where the target's 15 machines give it 0.73.
Six further machines with 8 vCPUs generated the load. All traffic went through tunnels in user space, whose idle round trip was 2 ms, and whose CPU time is in the shares below.

    leasekv config --tls --shards 64 --profile fast --request-id-retention 24h --listen-host 0.0.0.0 NAME=HOST@ZONE ...
    B="leasekv bench --threads 6 --keys 83400000 --key-prefix gen0N: --allow-failures --json"    # on each generator
    F="--zipf 0 --hot-keys 0 --warm-up 0s --read-rate 100 --write-timeout 120s"
    $B --read-rate 66700 --write-rate 4170 --duration 20s
    $B $F --workload hold --write-rate 140000 --duration 238s
    $B $F --write-rate 260000 --duration 276s
    $B --driver client --read-rate 66700 --write-rate 4170 --read-timeout 2s --write-timeout 2s

To emulate a reboot, we removed the nodes' files from `/dev/shm` and dropped the page cache. No answer was wrong.

## Where the time went

Each row is a single run. The rows with an asterisk ran beside 100,000 reads and 25,000 debits a second.
A limit divides the necessary CPU time among all vCPUs, at 0.3 us for a new key, 2.3 us for a debit, 10 us for a payment command and 3.5 s for a snapshot. The disks were never more than a quarter busy.

| Phase | Time | Limit | Half, 90% and all done after | User, kernel, disk wait, idle, steal, in % | Cause |
|---|---|---|---|---|---|
| Storing the keys | 96 s | 5 s | 95, 95, 96 s (generators) | 33, 38, 1, 24, 4 | It had no tail |
| Adding the holds | 298 s | 69 s | | 50, 37, 0, 5, 8 | CPUs. The median read took 0.3 s, and the p99 0.9 s |
| Adding 427 million debits | 325 s | 34 s | | 43, 40, 0, 8, 9 | CPUs |
| A minute at peak, Go client | Reads: p50 11 to 22 ms, p99 36 to 422 ms | A UDP echo: 11 to 15 ms, 32 to 57 ms | | 14, 45, 1, 33, 7 | The tunnels explain the median, but not why three generators saw 4 to 7 times the echo's p99. Two debits took over 2 s |
| Loss of a zone* | At most 0.98 s for a read, 1.41 s for a debit | 1 s | | | Every payment met its 2 s |
| The zone's load after 26 s* | 87 s | 8 s | 55, 75, 87 s (machines) | 53, 43, 0, 1, 3 | Each node replayed its log on one thread |
| Five current copies again* | 335 s | 8 s | 180, 253, 335 s (shards) | | Snapshots, as below |
| Power loss everywhere, until reads | 47 s, where P5 allows 20 s | 8 s, or the 10 s before the first vote | 35, 44, 47 s (shards); the first after 23 s | 52, 35, 1, 10, 4 | Long logs: machines loaded in 15 to 32 s after fresh snapshots, and otherwise in 23 to 89 s |
| Growth to 80 shards* | 10 of 64 moves in 241 s | Seconds for a move | | 17, 47, 1, 30, 5 | One move needed 227 s for 158 MiB. The code sent 16 KiB with each commit. No request failed |

The returning nodes lacked about 4 MB each, by calculation. But a leader kept only 2 MiB for a silent follower, so 93 of the 107 got a snapshot of about 700 MB.
The nodes of a machine all built their second copies at the same time, and abandoned 265 transfers for lack of memory. The machines had as much as the manual asked for.

## Questions for the next runs

1. Do the bounded replay, the catch-up from the stored log, the host's schedule, pipelined moves, the bulk class and detours work across a network, on machines that are as full as the target's? A quarter of the cluster answers that: 16 shards on 12 machines.
2. Why was the read p99 up to seven times that of a UDP echo?
3. Which of plans, hints, links and `status` grows too fast with 256 shards on 100 machines?
4. Are the targets met at the full size?
