# `setting set` reverts edited timing, or restarts all nodes forever

**Found by** a model tester of the configuration group. A change of one key of `[timing]` silently lowered the clock margins that the files had raised.

**Cause.** The change was completed and normalized with the values of the adoption.

**Fix.** It is completed with the values of each running machine, and refused unless the results are equal. A plan restarts a machine at most twice. The file of a machine that is down cannot be compared.

**Test.** `TestChangeOfSettingsStartsFromThoseInEffect`.
