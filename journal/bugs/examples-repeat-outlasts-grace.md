# A late repeat of the examples can outlast its request ID

**Open. Found by** a model that compared the manual with that of 0.2.0. It is calculated, and was not reproduced.

**Cause.** Nodes [remember an ID](repeated-debit-outlives-retention.md) for a minute beyond the retention. An attempt of the examples reaches a gateway at most 55 s after the start of its call, and the gateway [may hold it](gateway-sends-expired-debit.md) for 50 s more.
A repeat that begins in the last 50 s of the retention, and meets both delays, would charge again. The manual tells applications to repeat earlier, which is a weaker promise than that of 0.2.0.

**Not tried.** A grace period of two minutes covers both delays. By calculation it takes 1.7% more memory for request IDs with the default retention, and half as much again with the minimum.

**Test.** `TestKnownIssueLastAttemptOutlastsTheGracePeriod` compares the limits.
