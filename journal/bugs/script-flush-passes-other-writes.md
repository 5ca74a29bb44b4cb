# `SCRIPT FLUSH` through a gateway ignored its order and a loss of access

**Found by** a model tester of the clients, by reading. The simulation of the gateway reproduced both. On processes, a held flush executed 3.7 s after its user had become read-only, and now gets `TRYAGAIN`. The order was not reproduced there.

**Order.** A write to all shards repeats if slots have moved. Only its reads of the key counts held back later writes, so the next write started between two rounds, and a flush could remove the script that was loaded behind it. It did not wait for earlier writes either, such as an `EVALSHA`.
Every request to whole shards now waits for the connection's earlier writes, and holds back the later ones until it is answered. `TestRepeatedWriteToAllShardsKeepsItsOrderWithOtherWrites` shows it.

**Access.** `CancelWrites` skipped such writes, so a held one executed after its user had lost the role, and the gateway confirmed the change of users meanwhile.
The cancellation now reaches the parts of every round. `TestCancelledWriteToAllShardsHasNoFurtherAttempt` shows it.

**Cost.** A pipelined `SCRIPT LOAD` or `FLUSH` waits for the commit of the writes before it.
