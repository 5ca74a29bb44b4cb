# Example clients on gateways

## Problem

The examples kept their own slot map, hedged, queued debits, cached host names and compared seeds, in about 2,300 lines for five libraries. The gateway does all of that.

## Options

| Option | Verdict |
|---|---|
| One plain client and a retry loop | Enough with a gateway on the same host: the short examples, of 31 to 45 lines. Alone, it does not leave a silent machine |
| One shared connection to each gateway | Not built: a read waits behind a held write, and closing a silent connection fails every other call |
| A pool of exclusive connections, and a list of gateways | Chosen: about 95 lines in Python, 110 in JavaScript and 190 in Go |

An attempt's timeout is the time that its call has taken, at least 500 ms. That one rule leaves a silent gateway soon, and still settles a debit whose reply takes 6 s.

## Cost

With the client's own gateway paused, the longest read rose from about 210 ms to between 550 and 760 ms, and from 410 ms to 1.2 s with two. The earlier examples hedged after 200 ms.
The examples no longer survive failed lookups; a gateway on the application's host does. They no longer reset an abandoned connection, because `CLIENT DEADLINE` already refuses a late debit.

## Identity

The first version trusted its addresses, and so used a foreign cluster at a retired one. `CLIENT INCARNATION` restores the check. Fields in `INFO` would have needed a parser in each language, and could not stop a pipelined request.

A limit on pending debits was considered and not built. The examples do not know the shards, so the debits of one stalled shard would use up the limit and fail those of the others.
