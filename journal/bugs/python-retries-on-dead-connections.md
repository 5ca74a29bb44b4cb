# The redis-py example tried each dead connection of its pool

**Found by** a model tester of the clients. A proxy discarded the data of established connections, and a debit failed after 10 s although new connections worked.

**Cause.** Each attempt took the next pooled connection and waited 2 s on it. Waiting attempts could also hold all threads of the node.

**Fix.** After an overdue reply, the store replaces the node's pool and threads, as the other examples replace their connection. Pending attempts keep waiting.

**Tests.** `TestDebitDoesNotTryEachDeadConnectionOfAPool`. On real processes the debit takes 2.2 s.

**Cost.** While a node is slow, up to 64 more threads and connections every 2 s, each until its call ends.
