# The examples route by themselves

Testers found eleven bugs in the example clients. Most came from the libraries' cluster clients: replies that
reached the wrong thread, queues that outlived a deadline, and slot maps that came from the wrong nodes or too late.

| Option | Verdict |
|---|---|
| One more setting or override for each bug | Rejected from the source. The examples already patched private parts of redis-py and replaced whole node-redis clients, and each of five libraries would need its own way to leave a silent leader within 200 ms |
| **An own slot map, over each library's single-node client** | Chosen. One policy, written once for each language, and an adapter of about 50 lines for each library |

The cost is more code to copy, and that the failover tests do not cover the libraries' cluster clients. Those are
still used by test/redisclients and by the keyspace and caching tests of test/stockclients.

Each scripted test runs against all five libraries. Run against the previous examples, they showed mistakes beyond the
reported ones: all five resent a debit for over a minute, and rueidis adopted a restored copy at a seed address.
