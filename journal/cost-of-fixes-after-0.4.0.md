# What the fixes after 0.4.0 cost

`benchmarks/measure.py` ran d79a699c and b7d9cdcb alternately, three times each, at peak on 64 x 5 nodes with 2 million keys, for 10 s, on 32 vCPUs. Every answer was checked, and none was wrong.
Each cell lists the three runs in order. Latencies are in milliseconds, and the steal is in vCPUs.

| Route | Build | Read p99 | Debit p99 | Cores | Generator's lag | Steal |
|---|---|---|---|---|---|---|
| Go client | 0.4.0 | 1.55, 1.62, 1.31 | 6.5, 6.7, 6.1 | 10.0, 10.2, 9.3 | 0.18, 0.21, 0.14 | 0.0, 0.1, 0.0 |
| | Fixed | 1.63, 1.36, 1.41 | 7.3, 6.2, 6.6 | 10.3, 9.7, 9.9 | 0.23, 0.15, 0.16 | 0.2, 0.0, 0.0 |
| Routed by the generator | 0.4.0 | 1.41, 1.55, 1.18 | 6.9, 7.4, 6.2 | 11.8, 11.9, 11.0 | 0.32, 0.46, 0.20 | 0.2, 0.6, 0.0 |
| | Fixed | 4.99, 1.31, 1.17 | 19, 6.6, 6.1 | 12.5, 11.5, 10.9 | 1.74, 0.23, 0.20 | 6.2, 0.1, 0.0 |
| Plain clients at any gateway | 0.4.0 | 3.49, 3.10, 2.34 | 10, 9.2, 7.5 | 13.2, 13.1, 12.2 | 0.71, 0.58, 0.21 | 0.9, 0.6, 0.0 |
| | Fixed | 8.96, 2.43, 2.46 | 20, 7.7, 8.3 | 14.1, 12.4, 12.3 | 1.63, 0.21, 0.22 | 5.9, 0.0, 0.0 |

The steal explains more than the build does. Among the runs without any, plain clients had a read p99 about 0.1 ms higher, as in an earlier series at 9d65d98d (2.53 against 2.24 and 2.43). The other routes overlap.

The same series with 0ce4b6f9, which has the later fixes too, had a steal of at most 0.1 and a lag of 0.15 to 0.24. It shows no cost:

| Route | Build | Read p99 | Debit p99 | Cores |
|---|---|---|---|---|
| Go client | 0.4.0 | 1.46, 1.30, 1.26 | 6.5, 5.9, 6.0 | 9.8, 9.3, 9.2 |
| | Fixed | 1.38, 1.30, 1.26 | 6.0, 6.0, 5.7 | 9.7, 9.2, 9.1 |
| Routed by the generator | 0.4.0 | 1.25, 1.22, 1.17 | 6.5, 6.2, 6.4 | 11.3, 11.1, 10.9 |
| | Fixed | 1.26, 1.15, 1.15 | 6.6, 6.0, 5.6 | 11.5, 10.6, 10.7 |
| Plain clients at any gateway | 0.4.0 | 2.56, 2.43, 2.34 | 7.8, 7.8, 7.9 | 12.5, 12.3, 11.9 |
| | Fixed | 2.46, 2.21, 2.24 | 8.1, 7.9, 7.5 | 12.6, 11.6, 11.8 |

With eda050d1, the steal was at most 0.1 and the lag 0.15 to 0.23. The plain clients' median read p99 was 0.13 ms higher, within the range of 0.4.0, and their debit p99 was higher in every run:

| Route | Build | Read p99 | Debit p99 | Cores |
|---|---|---|---|---|
| Go client | 0.4.0 | 1.28, 1.36, 1.26 | 5.9, 6.0, 5.9 | 9.2, 9.7, 9.2 |
| | Fixed | 1.31, 1.30, 1.25 | 6.1, 6.2, 6.0 | 9.4, 9.4, 9.1 |
| Routed by the generator | 0.4.0 | 1.26, 1.22, 1.18 | 6.5, 6.3, 6.3 | 11.5, 11.2, 11.1 |
| | Fixed | 1.15, 1.15, 1.15 | 5.8, 6.2, 6.0 | 10.8, 11.0, 10.7 |
| Plain clients at any gateway | 0.4.0 | 2.53, 2.27, 2.37 | 7.2, 7.4, 7.5 | 12.4, 12.3, 12.2 |
| | Fixed | 2.50, 2.50, 2.50 | 8.6, 7.7, 9.1 | 12.0, 12.0, 11.9 |

With f7a52509, which has every fix, the steal was at most 0.1 and the lag 0.15 to 0.23, except in the third run of plain clients on 0.4.0 (0.5 and 0.48).
The plain clients' ranges overlap, and both builds miss 2 ms there. The routed reads' median p99 was 0.07 ms higher, and the Go client's 0.04 ms lower:

| Route | Build | Read p99 | Debit p99 | Cores |
|---|---|---|---|---|
| Go client | 0.4.0 | 1.46, 1.39, 1.42 | 6.5, 6.2, 6.9 | 9.8, 9.7, 9.7 |
| | Fixed | 1.30, 1.38, 1.39 | 6.4, 5.8, 6.6 | 9.5, 9.5, 9.8 |
| Routed by the generator | 0.4.0 | 1.18, 1.18, 1.20 | 6.2, 6.3, 6.2 | 10.8, 10.8, 11.0 |
| | Fixed | 1.18, 1.26, 1.25 | 5.9, 6.9, 6.3 | 10.9, 11.2, 11.4 |
| Plain clients at any gateway | 0.4.0 | 2.30, 2.46, 2.91 | 7.7, 7.8, 8.8 | 12.4, 12.2, 12.6 |
| | Fixed | 2.43, 2.56, 2.46 | 7.6, 8.6, 7.8 | 12.4, 12.2, 12.6 |

Two fixes cost other loads much more. Both were measured on a busy host, without alternation.

| Load | 0.4.0 | Fixed | Cause |
|---|---|---|---|
| Pipelined scripts on one connection to a gateway | 17,000 to 22,000 a second | 5,100 to 6,900 | A connection has at most 32 writes in flight that return stored values |
| Pipelined payments of one card on an intermittently full shard, in 25 s | 523,000 replies | 148,000 | For 10 s after an `OOM`, they share no commit |

Both costs remain. Each was examined by reasoning, and no alternative was built.

- **Scripts** are bound by the commit latency: 32 in 3.4 ms gave 9,100 a second on one connection and 22,300 on four, against 42,900 and 53,800 with 0.4.0 (one run each, 4 x 5 nodes on two CPUs). Earlier replies say nothing about the next one, so a larger window
  raises the bound on a connection's replies in proportion. Keeping that bound needs a new rule of the protocol: the gateway states a reply size with each script, and the node refuses a larger result before it proposes the effects.
- **Payments on a full shard** could share commits only if a node executed no write behind an `OOM`, which costs a reconnect for each one, or if it remembered each `OOM`, which takes the memory that the shard lacks.
