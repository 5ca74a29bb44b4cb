# An import printed the card numbers of a CR file that ended with LF

**Found by** a model tester of import and export. It also refused a space before a quoted field.

**Cause.** CR counted as a line ending only in a file without any LF, so that file was one header, whose names were printed unmasked.

**Fix.** Outside quotes, one reader turns every line ending into LF and removes the spaces beside a quoted field, so nothing is detected any more. The description masks the names, and lists at most 20.

**Test.** `TestEverySpellingGivesTheSameRecords` and `TestDescriptionIsMaskedAndBounded`.
