# A silent name server stopped the debits of the examples

**Found by** a model tester of the clients. The cluster had host names, and one of two name servers fell silent, so that each lookup took 5 s. After 20 s, all debits of the Node examples failed.

**Cause.** The examples replace each write connection after 20 s, which those of a048044 did not. Each dial needed a lookup, and its timeout of 2 s included that. `redis.NewClient` of go-redis also waited up to 2 s for a lookup of its own.
The Go client keeps its connections, but needed a lookup after each change of leader.

**Fix.** A lookup outlives the dial that started it. If it fails or takes over 100 ms, the dial uses the host's last address. Another cluster may have taken that address, so the examples then compare its identity with their slot map's.
The Go client verifies each connection anyway. It still fetches slot maps and follows a restore only by name.

Renewing `CLIENT DEADLINE` on the same connection was rejected: a change of leader or a growing pool would still need a lookup.

| Real processes, one run each | Clients whose 10 debits all failed before | Slowest debit of any client now |
|---|---|---|
| One name server silent | ioredis, node-redis | Under 0.1 s |
| Both silent | All five examples | Under 0.1 s |
| One silent, and a transfer | ioredis, node-redis; the Go client took 10 s | 0.2 s |
| Both silent, and a transfer | All six | 0.2 s |
| One silent from the application's start | go-redis, ioredis, node-redis | 0.1 s, from 23 s after the start |

**Tests.** `test/stockclients/resolver_test.go`, `client/dialer_test.go` and `TestGoRedisClientIsCreatedWithoutALookup`.

**Cost.** The examples reuse a lookup for 2 s. The Go examples try a host's addresses in turn, so a silent first one of two delays a dial by 1 s instead of 0.3 s for IPv6 and IPv4.
While lookups are slow, the Go client opens and closes an extra connection to learn the current address. The first connection to a host still needs a name server.
