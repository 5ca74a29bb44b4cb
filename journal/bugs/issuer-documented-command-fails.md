# The documented command of the issuer example failed at its fourth message

**Found by** a model tester of the examples.

**Cause.** Its `sed` replaced only the first `NOW` of a line, and no test ran it.

**Fix.** It replaces all.

**Test.** `TestDocumentedCommandAnswersEveryMessage` runs the command from the comment.
