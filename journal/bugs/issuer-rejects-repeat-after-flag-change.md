# After a restart with another limit, the issuer example called an approved authorization invalid

**Found by** a model tester of the examples.

**Cause.** Its flags are arguments of the request, so the repeat got `IDCONFLICT`.

**Fix.** It reads the `OUTCOME`, and answers `reconcile` with the status, unless the ID belongs to another command or amount. The guide says that a repeat needs its original `INIT` and `HOLD`.

**Test.** `TestAnswersAfterOverlappingFreezesRefusalsAndChangedLimits`.
