# An interrupted load counted its pending requests as failed

**Found by** a model tester, with `leasekv chaos availability`.

**Symptom.** After an interrupt, the report listed failed reads between the trials, although the cluster had refused none.

**Cause.** An interrupt closes the Go client, which ends its pending calls with an error. The call driver recorded those errors as failures.

**Fix.** After an interrupt, it records such an error only if the request's timeout had passed. The checker keeps the writes as pending.

**Test.** `TestCancelCountsNoPendingRequestAsFailed`, which counted 29 and 50 failures without the fix.

**Cost.** None.
