# The manual's repair script refunded a voided debit

A model tester of the archive let the job void its own debit, or replaced the balance with `RENAME`. The script credited the debit all the same.

It honored only voids from outside the job, and took only `set` and `mset` for a new balance.

It lists the commands that keep a balance, and subtracts what any void has reversed, also in part. It accepts binary and long IDs, continues after a refusal, and prints each change of the job that it leaves.

Tests: `TestGuideRepairsABadBatch`, which runs the script as written.
Cost: A key that `EVAL` wrote later is left for review, because its record does not say whether the balance was replaced.
