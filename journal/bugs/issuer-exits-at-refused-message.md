# One refused message stopped the issuer example at every restart

**Found by** a model tester of the examples.

**Cause.** It took `NOVOID`, `WRONGKEYS`, `ERR` and a malformed line for unknown outcomes.

**Fix.** It answers `invalid` to every refusal that a repeat cannot change.

**Test.** `TestAnswersAfterOverlappingFreezesRefusalsAndChangedLimits`.
