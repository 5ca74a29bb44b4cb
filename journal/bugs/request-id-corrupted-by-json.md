# JSON corrupted a generated request ID

Found by a model tester of the clients. An application stored the ID of an unknown outcome as JSON, repeated the debit, and was charged twice.

**Cause.** `NewRequestID` returned raw bytes in a string, and `encoding/json` replaces invalid UTF-8 silently.

**Fix.** The ID is 16 characters of base64url, so requests keep their size. The examples generate no IDs.

**Test.** `TestGeneratedRequestIDSurvivesJSON`. On real processes: one charge.

**Cost.** 96 random bits instead of 128. IDs need to differ only within one key.
