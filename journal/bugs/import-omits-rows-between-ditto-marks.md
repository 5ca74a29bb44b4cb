# An import omits the rows between two ditto marks

**Found by** a model tester of imports. In a file without quoting, two `"` in an ignored column merged the rows between them, and the exit status was 0.

**Cause.** That is a valid quoted field of several lines.

**Fix.** A row of several lines is refused if its first and its last line each have all columns and a number as the value. Files of text values are not protected.

**Test.** `TestRowsBetweenStrayQuotesAreNotOmitted`.
