# An import omits the rows between two ditto marks

**Found by** a model tester of imports. In a file without quoting, two `"` in an ignored column merged the rows between them, and the exit status was 0.

**Cause.** That is a valid quoted field of several lines.

**Fix.** A row of several lines is refused if its first and its last line each have all columns and a number as the value, or any value with `--verbatim-values`. The rows of an export have a checksum instead.

A text value such as `"Main St⏎Paris, France"` in a file of two columns has the same structure as two stray quotes, so no rule can tell them apart. It is refused too, and `--multiline-fields` decides.

**Tests.** `TestRowsBetweenStrayQuotesAreNotOmitted`, `TestTextValuesBetweenStrayQuotesAreNotOmitted`.
