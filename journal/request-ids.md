# Remembering request IDs

## Problem

A debit must be applied once (P7), so each replica remembers an hour of request IDs with their outcomes: 1.4
million a shard at peak load. The budget is 48 bytes each, and whether an ID has expired must follow from the log alone.

## Options

The sizes of the first two are calculated, for a 16-byte key; only the third was built. An index entry takes 10 to 19 bytes.

| Option | Bytes an ID | Objection |
|---|---|---|
| Key, ID, outcome and expiry time | 60-70; 80-90 for a UUID | Over budget. The key is needed, since an outcome outlives its key |
| 64-bit fingerprint | 28-37 | A chance of about 6% a year that a new debit matches an old one at peak load, in 64 shards |
| 128 bits of SHA-256 over key and ID | measured below | Not the bytes themselves |

## Choice

The digest. With a billion IDs remembered, a new ID matches one by accident with a probability below 1e-29. Matching
somebody else's ID on purpose is a second preimage, about 2^128 hashes divided by the number of known IDs. A client
that chooses both IDs can find a pair in about 2^64 hashes, and its second request is then answered as a repeat
of its first. The key's length is part of the input, so key `af` with ID `irst` differs from key `a` with ID `first`.

A record is the digest, two bytes for the key's hash slot and the outcome, and the amount and the balance as varints.
The slot lets a restore into another shard count place the record without its key.

Records form a queue in order of expiry. The expiry time is rounded up to 1/1024 of the retention and stored once for
each run of records, which saves 8 bytes a record and makes expiry one subtraction. An ID thus lives up to 3.5 s longer
than an hour. After the retention is lowered, new IDs live until the older ones have expired. Records never change, so a
snapshot only delays their release.

## Measurements

`go test ./internal/shard/kv -run '^$' -bench 'ResidentSize/request'`, with an amount of 2,500 and a 13-digit balance:

| Resident bytes an ID | At 1.56 million | From 0.7 to 3 million |
|---|---|---|
| 16-byte ID | 37.1 | 36.4-44.2 |
| 36-byte ID | 37.1 | 36.2-44.0 |

The maximum is just after the index has doubled. Amounts and balances that both approach the int64 limit add up to 12
bytes, which exceeds the budget at that point. A debit on a random key among 1.56 million took 1.9 us.

## A retention shorter than the retries

`request_id_retention` could be 1 s, while the Go client resends a debit for 20 s. With that setting, a debit of 30 from 100
that was repeated after 3 s left 40. The only protection was a sentence in the manual.

| Option | Outcome |
|---|---|
| Refuse the cluster file | Rejected: an existing cluster would no longer start |
| The client shortens its retries to the retention | Rejected as the only measure: stock clients cannot |
| Nodes keep IDs for at least 1 minute and 4 election timeouts | Chosen. The setting has always been a minimum, so no promise changes |

A program can still raise `RetryTimeout`. Only then does `Dial` ask for the retention, and it fails if the timeout reaches it.
