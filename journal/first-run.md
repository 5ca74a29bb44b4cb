# The first run of the main job

The main job first ran at commit **e8ba79d**, "Fail pending writes before a snapshot replaces the state". That
commit is the baseline for all later timings.

`taskset -c 8-31 leasekv local --shards 64 --replicas 5` was ready in 0.9 s. `leasekv bench --cpus 0-7 --duration 15s`
then held 400,000 reads/s and 25,000 debits/s over 10 million keys, with no failed request and no violation.

| | p50 | p99 | p99.9 |
|---|---|---|---|
| Reads | 0.31 ms | 8.70 ms | 19.7 ms |
| Writes | 18.4 ms | 52.2 ms | 65.0 ms |

The machine was compiling at the time (load average 21 to 58), and the generator's own lag had a p99 of 7.1 ms, so
these figures say little about the nodes. [first-release-performance.md](first-release-performance.md) has the same commit on a quiet machine.

The packages were written side by side against interfaces that were fixed first: the log types, an executor for
disk work whose completions run on the event loop, and a replica whose only outputs are callbacks. The cluster ran
on the first attempt after they were joined.
