# A key that a script gives a Unix expiry time expires early

**Found by** a model tester of scripts. After 100 ms of computation, `SET ... PXAT` gave a lock a second holder about that much too early.

**Cause.** The TTL counted from the present wall clock, and was added to the log time of the start of the script.

**Fix.** A run reads the wall clock once, before it copies its keys. All its commands use that reading, including `TIME`.

**Test.** `TestScriptHasOneReadingOfTheClock`.
