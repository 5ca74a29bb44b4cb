# The service refused a machine's 101st node

**Found by** 256 shards on five machines of one host. Idle gateways used 0.3 cores each and had 100 threads. At peak, debits took 0.4 to 0.9 s in the median.

**Cause.** All nodes of a machine watched one `timerfd` of its service. An event loop has three nested epoll sets, and Linux permits a file 100 such paths (`path_limits` in `fs/eventpoll.c`).
Each further node got `EINVAL`, closed its connection to the service without a log line, and dialed again every second. It used its own log and sockets meanwhile.

**Fix.** The service has one `timerfd` for each 64 nodes. `TestEachExpiryOfTheAlarmWakesAllLoopsWithoutARead` now has 101 loops.
