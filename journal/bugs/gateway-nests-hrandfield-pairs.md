# A gateway nested the pairs of `HRANDFIELD` in RESP2

**Found by** a model tester. `HRANDFIELD key 1 WITHVALUES` returned an array of pairs, also inside a transaction.

**Cause.** A gateway converts replies from RESP3 without knowing their request.

**Fix.** `GetGatewayFilter` flattens those replies.

**Tests.** `TestEveryCommandHasTheReplyOfANode` compares the bytes of every command with keys, alone and in a transaction, in both versions, also after a replacement and a transfer. It found no other difference.
