# Ending a second freeze of a card also ended the first

**Found by** a model tester of the examples.

**Cause.** The issuer example and the guide kept all freezes in one string, which each overwrote.

**Fix.** Each freeze is a field of a hash. An ended one leaves a key for an hour, so that a repeated message cannot begin it again. `SET NX` was rejected: a card that its holder had frozen could not be blocked for fraud.

**Test.** `TestAnswersAfterOverlappingFreezesRefusalsAndChangedLimits`.
