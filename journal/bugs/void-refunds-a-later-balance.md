# A void can refund a balance that was set later (open)

The [design](../authorization.md#where-an-amount-returns-to) accepted this, and a model reproduced it in the state machine: of 39,079 rounds of `SET` and `DEBIT` on one key, two had the same generation, and the void of the first refunded the second.

A generation is 32 bits of the state hash. Each void, capture or expiry whose key has been set and charged again meets an equal one with a probability of 2^-32: once in 12 years at a million of those a day.

No fix fits the present formats. These were rejected on paper:

| Option | Objection |
|---|---|
| Avoid the generations of earlier payments | `SET` drops the last one, and payments have no index by key |
| The log index or time | One entry can set and charge a key twice, and 32 bits wrap within the time of a hold |
| A counter for each shard | It needs a new snapshot field, and wraps in 5 days at 10,000 new balances a second. Moves and restores mix the counters of shards |
| 64 bits | This is the fix, at 4 more bytes for each charged key and debit. It changes keys, requests, payments and feed records, so it needs a migration of snapshots and archives |

Expected-failure test: `TestKnownIssueVoidRefundsALaterBalanceOfTheSameGeneration`.
