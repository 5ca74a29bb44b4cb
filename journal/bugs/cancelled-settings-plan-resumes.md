# A cancelled `setting set` resumes after eight further plans

**Found by** a model tester of the configuration group.

**Cause.** Only the cancelled plan kept the reconciler from adding another, and the document keeps eight ended plans.

**Fix.** The last plan of settings stays if it was cancelled or failed, also across a recovery.

**Test.** `TestCancelledSettingsPlanNeverResumes`.
