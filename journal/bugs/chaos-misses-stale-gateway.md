# Chaos could not see a gateway that read past its lease

**Found by** a model that compared the checks of 0.3.0 and 0.4.0. With the defect `shared-read-ignores-expiry` planted, six of six runs passed, and so did `clock-stop` with `shared-read-ignores-stop`.

**Cause.** The probes asked only nodes. And in every scenario something else ended the gateway's reads: a running node withdraws its lease, a paused machine includes its gateway, and the injector withdraws the lease of a node whose clock it stops.

**Fix.** Every gateway is probed. `service-without-leader` pauses only the leader's process, so that its published lease stays, and `service-clock-stop` also stops the clocks of that gateway. Both first require shared reads and sequenced writes.

**A wrong first attempt** kept the writes running. The service then sequenced one for the paused leader, which made it decline all reads of that slot, whatever the lease said. The writes now pause until the successor serves.

**Test.** `TestScenariosDetectPlantedDefects` plants both defects, with the default service and sequencing.

## Other checks that were restored with it

| Check | Change |
|---|---|
| Tests named after `fast` ran `fixed-1s` | They run `fast`. `TestTimeLimitOfLeaseReads` requires lease reads in every `fast` scenario, and the audit applies 2 s to P5 with that profile, except around events that can restart nodes |
| 200 simulator seeds used sequencing | 800 do, as do a quarter of the seeds from 5000 on, and the scenarios of forks, divergence, identity and moves |
| Scripts 07, 17 and 18 skipped the service | They run with it, and `shared_log_failed_sync.txt` fails each log alone. Scripts with the service run both with and without sequencing. There, 06 ignores the followers' values, and the two long repetitions of `elections.txt` have 50 runs. In 1,000 runs of the first, 50 and 55 were late with the service, and 59 without |
| With `fast`, a delay on any one node raised the limit of P5 tenfold | It must affect a leader, or leave no healthy majority, and adds only ten times its share of a round trip to E |
| An expected-failure test with a race accepted a script that no longer set up | It fails after four such attempts |
| The audit resent a write after `OOM` at any time | That reply is a violation until the event `memory-limit` has begun |
| The comparison with Valkey had 300 random pipelines | It has 600 again |
| No test ran the refresh timer of redis-semaphore in a failover | `redis_semaphore_ends_in_failover.py` is an expected failure |
| The model of adaptive promises had one restart | A case with two rounds has two |
| Three tests of interrupted member changes disable the configuration group | Unchanged. They send steps without a plan, which a cluster with a group refuses; `test/configuration` interrupts plans, and `interrupted_plans_test.go` adds the uncommitted drain and the port conflict. Only the simulation of `internal/ops/member` delivers a plan's step late |

## Planted defects with the default settings

`TestEveryDefectIsDetected` ran most defects without the service. With service and sequencing, 121 of 124 were detected by a scenario or within 340 seeds. The other three were not in four minutes of seeds each:

- `promise-forgotten` and `short-promise-stored`. Script 04 does detect the first.
- `permit-never-expires`, which always used sequencing. The random clock step runs the leader's loop before the service sees the step.

`rare_faults_test.go` injects their faults directly, and at least 10 of its 40 seeds detect each. The test now uses the default settings for all defects. No stricter check found a bug in the product.
