# A debit that is retried after a restore to before it executes again

**Found by** a model's review of the journal.

**No fix exists, and the card is charged once.** A debit's charge and its request ID are in one record, so a restored time has both or neither.

1. In run A, the first attempt is lost in the network. In run B, it executes after the time T, and its reply is lost. In both, the cluster is destroyed and restored to T from a backup, or from an archive that ends at T.
2. The restored nodes and the retry are the same in both runs. It must execute in A, so it executes in B.
3. An archive may hold later records. Restoring only their request IDs would approve the retry without a charge, because the restored balance lacks it. Restoring their charges too is a restore to a later time. Refusing the retry would leave a payment uncharged that its client may not send under another ID.

Only a consumer of the former feed has the debit twice. The cluster cannot retract what it has delivered, but the restored cluster is another incarnation, and both records have the same request ID.

**Tests.** `TestDebitThatIsRetriedAfterARestoreIsChargedOnce` checks each millisecond around the debit. `TestKnownIssueDebitIsExecutedAgainAfterARestoreToBeforeIt` shows the second execution.
