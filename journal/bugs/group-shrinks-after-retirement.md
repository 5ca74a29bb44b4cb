# A retirement leaves the configuration group with two voters

**Found by** a model tester of the configuration group. The spare machine was down when the move ended, and its return changed nothing.

**Cause.** The plan removed the retired voter without a replacement, and ended.

**Fix.** The plan stays deferred until the group has its size, and `status` counts the missing voter. A plan that the reconciler adds by itself would have lost `--base-port`, and could not be cancelled.

**Test.** `TestPlanIsDeferredUntilTheGroupHasItsSize`.
