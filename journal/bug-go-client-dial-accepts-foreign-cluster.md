# Dial took a foreign cluster that answered faster

Found by a model tester of the clients. With 300 ms of lag on the intended cluster, one foreign address of three decided.

**Cause.** The comparison of the addresses ended 200 ms after the first answer.

**Fix.** `Dial` waits 5 s, or 1 s once a majority of the addresses agrees. No finite wait tells a slow address from a dead one, and requiring all answers, or a majority, would keep applications from starting while two of three seed machines are down. `ClusterID` needs no wait to exclude a foreign cluster.

**Test.** `TestDialComparesSlowAddresses`. On real processes: `Dial` fails with `ErrWrongNode`.

**Cost.** A silent address delays `Dial` by 1 s, and a silent majority by 5 s.
