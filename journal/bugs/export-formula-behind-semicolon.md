# An export left a formula behind a semicolon unencoded

**Found by** a model tester of import and export.

**Cause.** Only the first byte of a field was examined, but a spreadsheet may split the row at semicolons.

**Fix.** A field is also encoded if a formula follows a semicolon, a bar or leading spaces.

**Test.** `TestFormulaInAnyCellIsEncoded`.
