# Hashes, and further string commands

## Problem

Sessions, profiles and token buckets are hashes, and an import from Redis had to skip them. Libraries also send `GETDEL`, `MSETNX`, `GETRANGE`, `EXPIREAT` and others.

## One record or one for each field

Only the first was built.

| Option | For | Against |
|---|---|---|
| A hash is one key record with a type in its descriptor | Snapshots, backups, checksums, expiry, `WATCH`, pending keys, the feed and a script's effects need no code. `DEL` and `RENAME` stay one step | Every command takes time in proportion to the hash |
| A record for each field, in a table of its own | Constant time for a field | Each of those mechanisms needs a second case, and deletion and expiry need background work |

So a hash is limited to 2,000 fields, which one `HSET` of 4,096 arguments can set, and 256 KiB. Fields keep their order of insertion, as in a small hash of Redis, which lets the
comparison with Valkey require equal bytes. With ten fields, a node answers `HGET` as fast as Valkey. At both limits it took about 90 µs on a busy host, 50 times as long, and `HSET` about 0.6 ms.
A sorted index in the record would shorten only the search, not the checksum of the whole record or the copy.

A command on many fields puts them in a map, so `HSET`, `HDEL` and `HMGET` stay linear.

## Large hashes

`BenchmarkLargeHash` has 2,000 fields in 244 KB. A read takes 25 µs, most of it for the record's checksum. A write takes 89 µs: 52% for checksums, 35% to find the field and rebuild the hash, and the rest for copies.

| Option | Gain | Verdict |
|---|---|---|
| Cache the location and a checksum of each field that was read, until the hash changes | A repeated read takes 0.3 µs. `HGET` of random fields through a gateway: 39,000 to 337,000 a second, beside 376,000 for ten fields and 816,000 for Valkey (one run each, three vCPUs) | Built. No format changes. The first read of a field after a write still takes 25 µs |
| Index all fields at the first read | Not measured | It would slow a hash whose reads and writes alternate |
| Verify the old record once in a write, not twice | About an eighth, from the profile | A bit that flips while the hash is rebuilt would get a valid checksum |
| Write in constant time | | The replicas' state hash covers the whole record, and the feed carries the whole value. Both are stored formats |

So `HSET` of such a hash stays at 2,100 to 2,400 a second with five replicas on two vCPUs, where Valkey takes 14,000 to 18,000.

## Short commands that copy much

800 `SETRANGE key 1048575 x` fit in one log entry, and would copy 800 MiB in one step of the event loop. `CopyEstimator` knew only values that a long command sets. It now also follows
offsets, the target of `COPY` and `RENAME`, and the sum of the unapplied extensions of a key. A first draft added each extension to the bucket's maximum. On a hot key that
bucket is never idle, so the estimate would have grown without bound.

## Money

A payment names the key and the generation that it has charged. If `RENAME` or `COPY` kept the generation, a balance could be copied away, refunded, and replaced by its copy, which a later `VOID` would
take for the same balance. So the target keeps the limit and starts a new generation. `APPEND`, `SETRANGE` and `INCRBYFLOAT` refuse a key with open holds, as `SET` does.

## Floats and absolute times

Redis adds in a `long double` and prints 17 decimals, so 0.1 + 0.2 is `0.3`. `math/big` with 64 bits gives the same text, on every processor. Its decimal conversion is slow for
extreme exponents, so the range is that of a `float64`.

A Unix time becomes a TTL on the node that parses it. Wall time in the log was rejected, because one wrong clock could then expire every such key at once. The price is that `EXPIRETIME` does not return the
number that `EXPIREAT` took, and that `SET ... ID` cannot have `EXAT`: its repeat would have another TTL, and so conflict.
