# The Python and JavaScript examples resent a debit for longer after the wall clock was set back

**Found by** a model tester, from reading. After a step beyond `request_id_retention`, a call could resend a debit whose ID had expired, and charge twice.

**Cause.** They timed a call by the wall clock alone, because that includes a suspend.

**Fix.** They take the larger of the times that the wall clock and the monotonic clock have measured.

**Test.** `TestExamplesStopResendingAlthoughTheWallClockIsSetBack`.
