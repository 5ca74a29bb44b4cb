# A busy node fails the first debit of a client (open)

**Found by** a model developer, who traced a suspected regression: with 2,000 Go clients and five nodes on one CPU, a build after 0.4.0 had lost 269 to 730 of 1,568 debits without any fault, and 0.4.0 none.

**No regression was found.** In 12 s of that load, the leaders of the two builds accepted 3,422 and 3,430 connections, answered 10 and 9 quorum reads, and used 4.38 and 4.15 s of CPU time, with alike profiles. In five simultaneous reruns, each build lost debits once before the pause: 706, and 109 with 0.4.0. The nodes used under half of their CPU then, and those two runs were not traced.
On an idle host, two alternating pairs of runs lost no debit, at 42 to 47% of the CPU with either build.
With two busy loops on the nodes' CPU, the later build lost 203 debits in one of four runs, and 0.4.0 lost 1,207 in its one run. So the load of the host probably decided the first runs.

**Symptom.** Debits missed their deadline of 2 s in seconds in which no read took over 150 ms. The leader answered the writes that it received in 43 ms on average.

**Cause.** A client opens its connection for writes with its first debit. Epoll reports a listener once in each pass over all ready connections, and the loop then accepts four, unless an iteration has taken 50 ms.
That was about 300 a second, about as many as the refreshes of the slot map alone need. The listen queue overflows, and the kernel repeats a SYN after a second at the earliest.

**A fix that was not kept.** The listener accepted one connection for each 250 µs that the loop had spent on other work while its queue was occupied, at least 4 and at most 256 in a turn. The runs alternated, on a host with a load average of 50 to 200.

| Load | Without it | With it |
|---|---|---|
| 2,000 pipelining connections saturate a node, and 2,000 new ones send a `DEBIT` within 5 s: their p99 | 1.27, 0.54 s | 0.31, 0.26 s |
| The 2,000 Go clients, and two busy loops on the nodes' CPU: failed debits | 203, 0, 0, 0 | 0, 0, 0, 0 |
| Runs of those in which the reads moved to replicas | 1 | 4 |
| Three busy loops: failed debits, of about 3,500 | 2,119, 1,691, 1,687 | 2,177, 2,334, 2,170 |
| Failed reads in those runs | 0, 0, 0 | 320, 1,719, 81 |
| `fast`, and a pause of the leader for 2 and for 6 s, on contended CPUs: failed debits | 417, 19 | 0, 0 |

So the low limit also sheds load: a leader that cannot serve all its clients does worse once it accepts them. A fix must admit new clients in a brief saturation, and not in a lasting overload. Slot maps over the existing connections would lower the demand; that was not tried.

**Tests.** The expected failure `TestKnownIssueBusyLoopStarvesItsListener`. `TestSmallClientBoundsItsConnectionsAndCommands` bounds a router's work around a pause; its counts equal those of 0.4.0.
