# Legal keys made every export fail

**Found by** a model tester of import and export. One was `card|limit|4711`, and another a counter whose spent amount exceeds 64 bits.

**Cause.** The verification applied the rules for foreign files. Under `|`, the header looked like a title, and the first row like a header.

**Fix.** A recognized header is no title under another delimiter. The verification accepts that counter; an import still refuses its row before it writes, because `SET` cannot create it.

**Test.** `TestExtremeRowsAreReadBack`.
