# An import called a key with another limit equal, and a checksum omitted the expiry time

**Found by** a model tester of import and export.

**Cause.** A limit that equalled the value was dropped while parsing, so the comparison used `GET`. `FormatRow` did not pass `expires_at` to the checksum.

**Fix.** Every stated limit is compared. New checksums start with `y` and cover the expiry; those of 0.4.0 start with `x`, and are still accepted.

**Test.** `TestEveryStatedLimitIsCompared` and `TestChecksumCoversEveryImportedField`.
