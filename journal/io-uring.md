# io_uring against epoll

## Problem

A leader makes three system calls for a lone read: wait, receive and send. io_uring can make that one.

## Prototype

Commit ebb3c98 holds it (`internal/sys/eventloop/ring.go`, turned on by `LEASEKV_IO_URING=1`). In the real node, client connections use
multishot receives into provided buffers and queued sends, with `DEFER_TASKRUN`. Peers and the disk stay in the epoll set, which
the ring polls. Two alternating runs of 4 s on 64 x 5, on a noisy host (0.3 to 4.3 vCPUs withheld), so the p99s say little:

| Load | Loop | Node cores | Read p50, ms | Read p99, ms |
|---|---|---|---|---|
| Peak | epoll | 14.4, 14.1 | 0.21, 0.20 | 3.2, 1.7 |
| | io_uring | 14.4, 15.0 | 0.24, 0.20 | 6.0, 2.4 |
| 10 x peak | epoll | 19.2, 17.7 | 0.53, 0.46 | 14, 6.8 |
| | io_uring | 18.4, 18.5 | 0.55, 0.49 | 41, 6.3 |
| 10,000 connections, half of peak | epoll | 11.3, 12.3 | 0.24, 0.19 | 120, 5.8 |
| | io_uring | 12.5, 13.1 | 0.20, 0.20 | 6.4, 7.9 |

## Choice

epoll. Neither CPU time nor the median improved: the cost is in [wake-ups and TCP](roofline.md), not in entering the kernel.
Log writes through io_uring and `SQPOLL` were not tried; the latter needs a busy thread for each ring.
