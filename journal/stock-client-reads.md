# Reads of stock clients during an outage

## Problem

The Node and Python examples checked their deadline only between attempts: a 300 ms deadline took 2 to 2.7 s in Node and
8 to 14 s in Python. They also read only from the master in their slot map.

## Options

| Option | Result |
|---|---|
| Timeouts of 300 ms and a slot map refresh every 250 ms | Rejected from the libraries' source. rueidis delays each refresh by up to 1 s, and by up to 8 s on 320 nodes. The others ask one node at a time, silent ones included. A cluster slower than the timeout would be unavailable |
| After 200 ms or an error, also ask a replica (`READONLY`), and keep earlier attempts running | Chosen. It needs no refresh |
| The libraries' own choice of replica | It is random, or a rotation that all reads share, so a read can meet silent nodes repeatedly: 1.0 s in Go with two paused machines. Each read now rotates by itself |

## What failed

- node-redis stalled for up to 12 s. `createCluster` takes 200 ms of CPU unless its options equal those of the previous
  call, and the example made one call for each address whenever it replaced a client.
- The first run of ten trials lost 13 go-redis reads and 275 redis-py reads with two paused machines. The causes below are
  inferred from the errors and the source; neither failure recurred after its fix.
  - go-redis refreshes a map only when it is used. That of the replica client came from the previous outage and listed three
    nodes, of which only the master still ran. Some attempts now ask that master.
  - redis-py rebuilds 16,384 slots after every failed attempt, holding the GIL. The example limits that to twice a second.

## Results

    go test ./test/stockclients -v -timeout 30m -run Outage -parallel 3 -outage-trials 10 -outage-shards 5

Default timing, loopback, 32 cores shared with other work at a load average above 100. Each library sends 100 reads and
10 debits a second, all checked. A fault lasts 13 s. "Cut off" cuts only peer links; to clients, a machine that is cut off from
them too resembles a paused one. None of 412,000 reads missed 2 s. The longest read of a trial, median / worst, in ms:

| Machines | go-redis | rueidis | ioredis | node-redis | redis-py |
|---|---|---|---|---|---|
| 1 killed | 152 / 225 | 108 / 135 | 216 / 377 | 253 / 416 | 210 / 244 |
| 2 killed | 205 / 288 | 222 / 318 | 246 / 392 | 427 / 472 | 289 / 388 |
| 1 cut off | 118 / 139 | 169 / 211 | 220 / 388 | 185 / 295 | 146 / 235 |
| 2 cut off | 348 / 606 | 227 / 603 | 453 / 556 | 234 / 406 | 388 / 655 |
| 1 paused | 217 / 403 | 212 / 218 | 227 / 266 | 234 / 418 | 251 / 279 |
| 2 paused | 413 / 461 | 409 / 455 | 412 / 557 | 429 / 505 | 538 / 840 |

In the first run, the same Node examples reached 530 ms (ioredis) and 623 ms (node-redis) with two killed machines, and
ioredis 1,633 ms with one paused.

With `-outage-shards 64 -parallel 1` (load on five of the shards), only two cases ran, and no read missed 2 s:

| Machines | go-redis | rueidis | ioredis | node-redis | redis-py |
|---|---|---|---|---|---|
| 2 paused | 409 / 805 | 406 / 472 | 287 / 437 | 221 / 433 | 280 / 573 |
| 2 killed | 212 / 384 | 219 / 237 | 261 / 413 | 412 / 606 | 235 / 349 |
| 2 killed, load average up to 324 | 275 / 627 | 273 / 628 | 414 / 717 | 417 / 506 | 380 / 780 |

So the target of 500 ms for refused connections is not always met with two killed machines. The last row tried
`disableOfflineQueue` in node-redis, which left its median unchanged and was removed.
