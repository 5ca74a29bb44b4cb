# Scripts

## Problem

None of eight popular locks and rate limiters worked, because all need `EVAL`. A script must not be able to stop a replica, make replicas differ, or delay reads. One key must take
20,000 scripts a second, although a commit takes a millisecond or more.

## Where a script runs

Only the last option was built.

| Option | Why not |
|---|---|
| On every replica, when its entry is applied | The interpreter becomes part of the log format, and a loop stops all replicas |
| On the applied state, committed like a `WATCH` | One script for each commit on a hot key. A retry would also execute after later writes of its connection |
| When the batch closes, at the entry's time | A slow script holds up every debit of the shard |
| On predicted keys, and the log holds its commands | A relative TTL counts from the entry's time, which is not known yet, so the next script's inputs cannot be predicted |
| On predicted keys, and the log holds the resulting records | Chosen. The cost is that a script which changes one field logs the whole hash |

The leader knows the result of every script in flight, so the next one need not wait. It does not know that of another write, so a script waits for such a write of its keys. To avoid
starvation it then reserves its slot against writes that arrive later. The prediction exists only within 65,536 commands of a script, so a shard without scripts pays a few comparisons for each write.

**Expiry was the hard part.** A limiter reads its key at log time T, and the batch becomes an entry a little later. If the key expires in between, the effects would revive it. Checking that at apply
means a retry at the end of every window, and retries break the order of a pipeline. Instead the leader limits the time of its entries to just before that expiry, and closes the batch once its clock passes the limit, so no later
command's TTL starts early. Without the limit, the simulator finds a script that ran on an expired key in seed 13. With it, 2,500 seeds applied 13,563 programs, 971 of them at the limit, and none met a conflict.
Each replica still compares a hash of every input. That only guards against defects.

## Slow scripts

A script runs on the event loop for up to 200 µs or 64 KiB. Otherwise it starts again on another goroutine, with its own copies of the keys. Compilation happens only there. Running every script there was
rejected on paper: each script of a hot key would wait for two wake-ups.

The first version kept the slot's reservation during that run. `INCR` of a key then had a p99 of 251 ms beside a client that sent endless loops on it. A script now keeps the reservation only after it has finished once and been overtaken: 5 to 8 ms.

A gateway sends scripts on a connection of their own, because a node executes the writes of a connection in order.

## The library

gopher-lua 1.1.2 is Lua 5.1, as in Redis, in pure Go. It has no limit on memory, and checks a context before each instruction. What this project adds:

- **Memory.** The syntax tree is rewritten so that `..`, constructors, closures and assignments to fields call functions that charge a budget. The runtime's allocation counter was rejected, because it includes the event loop.
  One `t[6e7] = 1` would fill a gigabyte with nil, so lists end at 65,535. A test compares the charged size with the real one for 25 ways to allocate.
- **Its string library is replaced.** Its pattern matcher cannot be interrupted, its `gsub` is quadratic, and its `format` is Go's.
- **Its defects are avoided.** They were found by reading it, by a list of scripts, and by random programs compared with Valkey, of which 32,000 then agreed:

| Script | gopher-lua |
|---|---|
| `a, b = b, a` | Assigns in sequence |
| `{f(), x = f()}`; a key or a call after exactly 50 elements | Adds or overwrites elements |
| A loop that begins with a jump, as in `repeat if nil then ... end` | Jumps to a wrong address |
| `local f = function() return f() end` | Takes the inner `f` for the new one |
| `for k, v in next, t` | Starts at the key in a stale register, and so skips elements |
| `1 % 0.1`; `table.maxn({[70000] = 1})` | Nearly 0.1 instead of 0; 0 |
| `table.remove` during `pairs` | Skips the first field |
| An error after 250 ms of tail calls | Formats a line for each call: 1.3 s and 180 MiB outside the budget |
| An error that `pcall` catches | Detaches all open closures from their variables |
| `'010' + 0`; `for i = 1, ARGV[1]`; `tonumber('1e3')`; `tostring(1/3)` | 8; an error; nil; 16 digits instead of 14 |

The library's fixes would make `rewrite.go` shorter. `cmsgpack` and `struct` are absent, because none of the eight libraries uses them.

## Loaded scripts

`SCRIPT LOAD` stores the source in each shard, outside the state hash, because no replica's result depends on it. `EVAL` does not, or generated scripts would evict the loaded ones. But clients of a gateway assume one server, where
`EVALSHA` works for any key after one `EVAL`. So a gateway replaces a digest that it knows by the source.

A script could return the error `TRYAGAIN` or `THROTTLED`, which a gateway would take for a refusal or a marker on a connection that all its clients share. Such errors get a prefix.

## Uncertain scripts

Any error reply to the refresh timer of redis-semaphore ends its process. Measured with 30 mutexes and ioredis:

| | Crash or pause of the leader | Planned change of leader |
|---|---|---|
| Valkey | Survives a restart, because ioredis resends the script | Ends with `READONLY` |
| A gateway | Ends with `UNCERTAIN` | Survives |

The gateway cannot tell that a script is idempotent, and a resent limiter or acquisition would run twice. To resolve the outcome, the log would need an ID and the reply of each script, for the retry timeout. That was not built.

## Cost for others

All on three vCPUs of a host with a load average of 50 to 200, alternating the commit before and after each change.

| | Before | After |
|---|---|---|
| Start of 160 nodes, s | 6.7, 5.7, 6.4 | 6.3, 5.1, 5.7 |
| Proportional memory of an idle node, KiB | 7,173, 7,217, 7,123 | 7,405, 7,337, 7,364 |
| Binary, MB | 51.0 | 52.7 |
| A node's CPU time for a pipelined `GET`, ns | 641, 654, 696, 753 | 623, 684, 730, 738 |
| The same for `DEBIT`, µs | 5.5, 4.3, 4.1, 4.0 | 5.2, 4.2, 4.0, 4.4 |

Initializing the Lua packages takes 0.06 ms and 10 KB. An interpreter is created for a node's first script.
