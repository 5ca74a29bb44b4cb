# An import accepted account numbers without their leading zeros, and ISO dates

**Found by** a model tester of import and export.

**Cause.** Every key of 13 to 19 digits with a valid check digit was exempt from the comparison of lengths, but a leading zero does not change that digit. No date pattern began with the year.

**Fix.** A shorter key is exempt only if its length fits its issuer prefix, and the longest key is a card number too. The patterns have the further date forms.

**Test.** `TestAlteredOrAmbiguousRowIsReportedWithItsLine` and `TestUnusableFileIsRefused`.
