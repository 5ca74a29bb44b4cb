# Chaos could not see a gateway that read past its lease

**Found by** a model that compared the checks of 0.3.0 and 0.4.0. With the defect `shared-read-ignores-expiry` planted, six of six runs passed, and so did `clock-stop` with `shared-read-ignores-stop`.

**Cause.** The probes asked only nodes. And in every scenario something else ended the gateway's reads: a running node withdraws its lease, a paused machine includes its gateway, and the injector withdraws the lease of a node whose clock it stops.

**Fix.** Every gateway is probed. `service-without-leader` pauses only the leader's process, so that its published lease stays, and `service-clock-stop` also stops the clocks of that gateway. Both first require shared reads and sequenced writes.

**A wrong first attempt** kept the writes running. The service then sequenced one for the paused leader, which made it decline all reads of that slot, whatever the lease said. The writes now pause until the successor serves.

**Test.** `TestScenariosDetectPlantedDefects` plants both defects, with the default service and sequencing.

## Other checks that were restored with it

| Check | Change |
|---|---|
| Tests named after `fast` ran `fixed-1s` | They run `fast`, and so does `TestTimeLimitOfLeaseReads` |
| 200 simulator seeds used sequencing | 800 do, as do a quarter of the seeds from 5000 on, and the scenarios of forks, divergence, identity and moves |
| With `fast`, a delay on any one node raised the limit of P5 tenfold | It must affect a leader, or leave no healthy majority |
| An expected-failure test with a race accepted a script that no longer set up | It fails after four such attempts |
| The comparison with Valkey had 300 random pipelines | It has 600 again |
| The model of adaptive promises had one restart | A case with two rounds has two |
| Three tests of interrupted member changes disable the configuration group | Unchanged. They send steps without a plan, which a cluster with a group refuses; `test/configuration` interrupts plans |
