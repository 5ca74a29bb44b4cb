# Replies out of order

## Problem

A read of a key whose write awaits [confirmation](leaderless-reads.md) blocked every read behind it. We took that for the cause of the higher read p99 at ten times peak.
A machine's endpoint also puts 13 shards on one connection, where a paused node must not delay the others.

## Options

| Option | Verdict |
|---|---|
| A tag on every request and reply | Not built. Every read would pay for the few that are held |
| Refuse a held read, and let the client resend it | Not built. A hot key could starve |
| Evaluate the reads behind it early, and keep the replies in order | Not built. They would wait as long, and execute out of order |
| **A placeholder in order, and the reply later** | Chosen. 84f4b83 refuses `CLIENT DEFER` and sends none, so the client needs no mode |

A held read moves to a second session on the same connection, so it waits, is redirected and times out by the existing rules. A third of the simulator's connections accept deferral.

## Results

Ten times peak on 64 x 5 nodes without endpoints, 1 million keys, alternating runs of 4 s, at most 0.1 CPUs of steal. Read p99 in ms.

| Variant | Deferred | In order | `--stock-client` |
|---|---|---|---|
| First version | 4.67, 4.00 | | 2.62, 2.56 |
| A batch of `GET`s ends before a pending key | 2.43, 2.21, 2.98 | 2.78, 2.91, 1.78 | 2.59, 2.43, 1.30 |

The first version parsed and prefetched 16 keys again for each held read. Wrong guess: deferral gives **no measurable gain** on a connection to a node. We suspect that
the held reads of hot keys alone exceed 1%, but did not count them. It stays because endpoints need it.

Queued reads, such as a stock client's behind a held one, now prefetch their keys as the fast path does. That change has no reliable timing of its own.
