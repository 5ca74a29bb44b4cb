# A write deep in a pipeline executed after the limit of 50 s

**Found by** a model tester. Behind 27,000 writes to a failed shard, a repeated debit executed after 140 s, when its request ID had expired, and charged again.

**Cause.** The time counted from the parsing of a request, and a full connection is not read.

**Fix.** From its first pause, a session records once a second how much input has reached the socket. A request has the time of the read that completed it, also in a successor. Counting from the start of the pause was rejected: a bulk load is always paused, and would have been refused after 50 s.

**Tests.** `TestInputThatWaitsInASocketKeepsItsArrivalTime`.

**Cost.** A write that waits for 50 s in the socket gets `TRYAGAIN` in a healthy cluster too, for example behind a long `XREAD BLOCK`, or behind megabytes of alternating reads and writes of one slot.
