# A pipeline deadlocked with a gateway at the limit of unread replies

**Found by** a model tester. A client that sent 4,000 pairs of `GET` and `SET` of 20 KiB before it read was blocked forever.

**Cause.** The close waited for the writes in flight. Those included a write behind a read that waited for the client.

**Fix.** Only the writes that a router holds count.

**Tests.** `TestWriteBehindAPostponedReadIsNotInFlight`.
