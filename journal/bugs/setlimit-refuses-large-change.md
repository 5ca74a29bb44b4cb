# `SETLIMIT` refused a change of 2^63 or more

**Found by** a model tester. A change from -2^63 to 900 got `BADVALUE`, although the result fits.

**Cause.** The difference of the limits was computed first.

**Fix.** From feature version 5, the available amount is computed from the new limit and the spent amount.

**Tests.** `TestLimitChangeFailsOnlyIfAnAmountOverflows`, `TestLargeLimitChangeNeedsTheFeatureVersion`.
