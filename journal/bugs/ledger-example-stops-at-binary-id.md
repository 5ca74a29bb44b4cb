# A binary ID stopped the manual's ledger consumer

A model tester of the feed sent a request ID of 16 raw bytes, and a key with a control character. The consumer exited at that record after every restart.

It decoded replies as strict UTF-8, and ignored `key_base64`. It also needed `spent`, which is absent if it exceeds 64 bits.

It escapes IDs, stores binary keys as blobs, and computes `spent` itself.

Tests: `TestLedgerOfTheGuidePostsAnyKeyIDAndAmount`, which runs the script as written.
Its first fix stored amounts as text in a table that the earlier consumer had created, so that `spent > 100` matched 5. A checker found that, and the consumer now casts them.
