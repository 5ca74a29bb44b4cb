# A debit whose `OOM` was lost executed after the void behind it

**Found by** a model tester, from reading, and shown by a model checker. A client pipelined `DEBIT` and `VOID` through a gateway to a full shard. The replies were lost, memory became free, and the debit was approved with the amount that the later void had released.

**Cause.** A node executes the writes behind `OOM`, and remembers only those. The gateway resends all of them.

**Fix.** A node executes no write behind `OOM` on a gateway's usual connection. A gateway that has seen `OOM` changes to a connection that outlasts it, on which no write follows an unanswered one of its client and slot that could be resent. Nodes and gateways of 0.4.0 keep the fault.

**Rejected.** Always holding a capture, void or deletion behind a debit would slow hot keys on shared connections, and miss memory that becomes free between two debits. Ending every connection at `OOM` would make a gateway reconnect at each one.

**Tests.** `TestOnlyAPipeliningGatewayHasNoWriteExecutedBehindOOM`, and full shards in `TestRequestsToOneSlotExecuteOnceAndInOrder`.

**Cost.** One more command in each handshake, and two reconnects for each period of `OOM`. Until 10 s after it, pipelined payments of one connection to one slot share no commit.
