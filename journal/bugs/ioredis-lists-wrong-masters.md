# ioredis omits a shard from its masters, or lists it twice

**Partly fixed. Found by** a model tester of the clients. With ioredis 6.2.0, `SCAN` and `DBSIZE` over `nodes("master")` gave 200 of 300 keys after a leader had restarted. Under faults, some sums were too high.

**Cause.**

- **Omitted shard.** `ConnectionPool` drops a node when its connection ends, and reloads the slot map only when a routed command fails or is redirected. a048044 fails too.
- **Double count.** At `MOVED`, the library adds the target as a master. It demotes the former master, with `READONLY`, only when the reload completes. That node [answers as a follower](keyless-command-moved-after-transfer.md), where a048044 answered `MOVED`.

**Fix, for the double count.** From a `MOVED` for its shard until `READONLY` or `READWRITE`, a follower whose leader is not silent answers `DBSIZE` of ioredis with `TRYAGAIN`.
Each cell covers 20 transfers, with 100 keys in two shards:

| After the transfer | a048044 | Before the fix | With the fix |
|---|---|---|---|
| `GET`, list the masters, sum `DBSIZE` | 13 errors | 13 sums of 150 | 13 errors |
| `SET`, sum over a list from before the transfer | 6 errors | All correct | 2 errors |

**Cost.** The second row: a node cannot tell that list from one with two masters.

**Tests.** `TestFollowerRefusesIoredisKeyCountAfterRedirect`. `ioredis_lists_wrong_masters` in test/knownissues shows what remains, and passes with `refreshSlotsCache` before the list is taken.
The ioredis example does not use `Cluster`. `dbSize` and `scanIterator` of node-redis 6.4 gave the correct result or an error in 3 restarts and 20 transfers.

## What remains

- **The omitted shard** (variant `restart`). No node can prevent it: an exit ends the connection, and the shard's nodes get no request afterwards. The other shards get the same requests as in a complete scan, and with one shard none is sent.
- **An omitted shard after a transfer**, found by a model tester of the fix, with or without it. A client that reloads its map from a cut-off node keeps the former master, which closes the idle connection 2 s after a redirected write.
  7 to 10 of 30 clients then counted 64 of 100 keys, where a048044 answered `MOVED`. Keeping that connection open has not been tried.
- **A list that is taken before the reload and used after it** (variant `redirect`). Its `DBSIZE` follows `READONLY`, like one for `nodes("slave")`, which a follower must answer.
  From the code, a count can also be doubled while the leader is silent, or if another node sent the `MOVED`.

The close that [corrects redis-py](redis-py-counts-shard-twice.md) was tried and undone. ioredis does not retry a command for a given node, so an idle client's count failed after 10 of 10 transfers.
