# Fault tests of the first release

The runs that checked release 84f4b83, each with the commit that it ran on.

## Simulator

Seeds 11,500,001 to 11,600,000 at commit 76c1594 had no violation.
Seeds 9,000,001 to 11,100,000 at commit cfb3e78 had no violation, in 17 billion steps and 824 simulated days. The slowest resumption
of reads took 1.96 E. Each kind of fault occurred in at least 254,000 seeds. These are the paths that fewer than 100,000 seeds reached:

| Path | Seeds | Hits |
|---|---|---|
| `membership/learner-elected` | 102 | 102 |
| `epoch/interrupted-and-repeated` | 17,353 | 17,353 |
| `storage/truncating-a-torn-batch` | 26,521 | 27,831 |
| `client/lease-ended-between-fetch-and-check` | 30,367 | 31,926 |
| `raft/transfer-abandoned` | 31,164 | 33,063 |
| `raft/acknowledged-entries-lost` | 34,959 | 37,811 |
| `raft/late-append-ignored` | 43,093 | 739,130 |
| `raft/disk-stalled` | 43,388 | 46,159 |
| `epoch/old-lease-stands-at-the-start` | 44,155 | 44,155 |
| `storage/exit-during-open` | 64,435 | 74,055 |
| `fault/holders-cut-after-rollback` | 65,593 | 69,907 |

## Chaos tests

### On one machine

The load is 1/64 of peak for each shard. 64 shards ran on 32 vCPUs, and 8 shards on 8.

| `leasekv chaos` | Commit | Extent | Result |
|---|---|---|---|
| `soak --shards 64 --duration 60m` | cfb3e78 | 9,181 faults, 1.5 billion checked answers | Passed |
| The same | f1f18b1 | 8,600 faults, 1.5 billion checked answers | P1 to P7 held and resources levelled off, but [the p99s rose](soak.md#an-hour-whose-p99-rose): **failed** |
| Each of the 40 scenarios of `all` | 76c1594 | 8 shards | Passed |

In the first soak, with a request-ID retention of 5 min, all 19 series levelled off. The means of a node, in the middle and the last 20 minutes:

| Shards | Memory, MiB | Disk, MiB | Descriptors | Read p99, ms | Write p99, ms |
|---|---|---|---|---|---|
| Without faults | 26.8, 27.0 | 24.6, 24.8 | 35.7, 35.7 | 2.24, 1.94 | 30, 25 |
| With faults, but no restarts | 31.0, 31.5 | 24.8, 25.1 | 36.0, 36.1 | | |
| With all faults | 25.1, 25.2 | 22.8, 23.7 | 35.6, 35.6 | | |

The p99s are medians of the minutes. They exceed those of the main load: the checker's clients and the fault injection share
the generator's CPUs, and the failing shards share the nodes'. The faults include outages of a majority, in which 0.6% of all requests failed.

With the fast profile, 320 nodes on one disk need about the 2 s that P5 allows to load 10 million keys, so the repeated restarts of the
failover measurement can report P5 as violated.

### On separate machines

64 x 5 nodes with TLS on five virtual machines of 4 cores, at commit f1f18b1, in one run. A sixth, of 8 cores, ran
`leasekv chaos observe --keys 2000000 --read-rate 20000 --write-rate 1250 --duration 380s`, while the faults were
injected from outside the machines. P1, P2, P4 and P7 held, over 11 million checked answers. `observe` cannot check P3 across hosts; the audit does.

| Fault | Longest read gap |
|---|---|
| One machine cut off from its peers, but not from the client | 3.3 s |
| One machine receives nothing from its peers | 3.5 s |
| Two machines cut off from their peers and the client | 10.4 s |
| 3% packet loss on every server | 1.0 s |
| One machine paused for 15 s | 10.3 s |
| Wall clocks stepped by +1 h and -2 h | Below 0.1 s |
| Power loss on two machines | 10.5 s |
| Power loss on all machines, restarted after 4 s | 10.3 s |
| No majority for 25 s | 19.7 s; reads resumed within 1.8 s of the repair |
| A machine destroyed, and replaced with an empty disk | 10.3 s |

The power loss drops unsynced writes but keeps the kernel running, so former leaders could release their leases.
After a real reboot, a shard waits one election timeout. Of the background load, 7,203 writes outlasted their timeout of 20 s, all from the 25 s without a majority,
and no read failed. The servers' CPUs were about 90% busy when sampled, with one machine missing, and their speed varies between runs.

### Planted defects

A build with the tag `defects` plants the defect that `LEASEKV_DEFECT` names:

```sh
go run -tags defects ./cmd/leasekv chaos late-acks --profile fast --node-env LEASEKV_DEFECT=lease-from-ack
```

| Defect | Scenario | Violated at commit cfb3e78 | In `go test` |
|---|---|---|---|
| `lease-from-ack` | `late-acks` | P2, P3, P4 | yes |
| `wiped-node-votes` | `p6-wipe` | P1, P2, P5, P6, P7 | yes |
| `no-deduplication` | any | P2, P7 | yes |
| `reply-before-sync` | `kill-all` | P1, P2, P7 | no: it needs a write in flight at the kill |
| `no-pause-margin` | `f2-freeze-cut`, default profile | P2, P3 | no: 35 s |
| `no-drift-margin` | `f2-freeze-cut`, default profile | P2, P3 | no: 35 s |

These scenarios do not expose `promise-forgotten`, `lease-kept-on-transfer` or `read-before-apply`, which need
control of single messages.

## Audit

The command for separate machines, which offers the peak load, passed at commit f1f18b1, in one run. It had 64 x 5 nodes on five
virtual machines of 4 cores, with the replacement on a sixth and the audit on a seventh, of 8 cores. Over 421 s, faults included, 312,000 reads/s and
15,500 debits/s were answered, in pipelines. The longest read gap with a majority was 10.2 s.

| Fault, injected from outside the machines | During |
|---|---|
| One machine cut off from its peers; another unable to send to them | |
| 3% packet loss on one machine; a wall clock stepped by 1 h and back; two machines cut off | |
| One machine cut off and paused for 18 s, and meanwhile a power loss on another | The backup |
| Power loss on two machines; then no majority for 13 s | |
| Power loss on one machine | The replacement |
| One machine wiped, and connected for 38 s only to two that lack writes. P6 was checked for the first 25 s | |
| One machine paused for 2 s | The rolling restart |
| Power loss on all machines, after the replacement and again after the rolling restart. It drops unsynced writes, but keeps the kernel running | |

| Promise | Evidence, without a violation |
|---|---|
| P1 | 6.9 million writes |
| P2 | 131 million reads |
| P3, P4 | 100 and 164 cut-off leaders |
| P5, P6 | 704 and 64 periods of a fault on a shard |
| P7 | 1.8 million repeated IDs |
| Commands | 755,000 replies |
| Refused writes | 24,500 sequences that ended with one |
| Atomicity, expiry, `SCAN` | 570,000 replies, 1,917 keys, 7,024 iterations |
| Backup | 464,000 balances, keys, request IDs and sequences |

Roles, `recover`, skewed clock rates, damaged or copied disks and quorum reads are audited only on one machine.
There, the command for 64 shards passed at commit 76c1594 on 32 vCPUs, of which the host withheld 8.5, in one run. Over 120 s, faults included, 293,000 reads/s and
11,900 debits/s were answered, and 35 million reads and 1.5 million writes were checked. `-read-mode quorum` passed at the default size.

### Showing that it can fail

```sh
go run ./test/audit -shards 2 -duration 0s -defect lease-from-ack -scenario late-acks
```

| Defect | Further flags | Violations reported at commit cfb3e78, in one run unless stated |
|---|---|---|
| `lease-from-ack` | `-scenario late-acks` | P2, P3, P4 |
| `no-pause-margin` | `-scenario skew-clocks -profile default` | P2, P3, P4, `SCAN` |
| `wiped-node-votes` | `-scenario wipe`; ends with a timeout of 90 s | P1, P2, P5, P6, P7, `SCAN` |
| `reply-before-sync` | `-write-rate 4000` | P1, P2, P7 in 21 of 22 runs: it needs a write in flight at a kill |
| `no-deduplication` | `-scenario cut-leader`; part of `go test` | P2, P7, commands |

`go test` also gives the checkers wrong histories. [journal/audit.md](audit.md) lists ten changes to the product's
source that the checks of commands, refusals, atomicity, expiry, `SCAN`, roles, `recover` and quorum reads detected.
