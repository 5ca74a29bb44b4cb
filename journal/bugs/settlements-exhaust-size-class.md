# Settlements can crash every replica

**Found by** a model tester of limits, by reading. It takes about 270 million payments on one shard, so it was reproduced only with a smaller constant.

**Cause.** A size class addresses 2^28 records, and the apply panics beyond that. Settlements are admitted up to 24 GiB, and the expiry of a hold adds a record without admission.

**Fix.** A shard is full, for settlements too, once its payments and open holds reach 15/16 of that number.

**Test.** `TestAdmittedPaymentsNeverExhaustASizeClass`.
