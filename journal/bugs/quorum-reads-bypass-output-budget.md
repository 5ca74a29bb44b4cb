# Quorum and follower reads had no bound on memory

**Found by** a model tester of the commands and limits. 250 clients with one `MGET` of 15 MiB each took a node to 3.8 GiB, and most were reset.

**Cause.** A confirmation was valid only inside its callback, so all reads of a round were answered at once. Held reads were exempt from the budget too.

**Fix.** The session remembers the confirmation. Any later state of the node in that term is current for those reads, so they wait for the budget like lease reads.
The budget is checked when the read runs, not only when the quota is granted. An `MGET` above 2 MiB also waits while three quarters of the buffer memory are in use.

**Tests.** `TestConfirmedBulkReadWaitsForTheBudgetWithoutASecondRound` and `TestConfirmationOfAQueuedReadEndsWithItsTerm`. On real processes all 250 replies arrive, with a peak of about 200 MiB.

**Cost.** A large quorum read can wait some iterations.
