# Expiring holds make a script run again indefinitely

**Found by** a model tester of limits. A script of 100 ms and the debits of its slot waited 12 s, until no hold was left to expire.

**Cause.** Expiries ignored the reservation of the slot, and nothing limited the runs.

**Fix.** A hold that becomes due during a reservation waits for it, like a write that arrives then. Earlier ones proceed, so a sequence of scripts cannot starve them. After 8 invalidated runs, a script gets `TRYAGAIN`.

**Test.** `TestReservationPostponesOnlyTheHoldsOfItsSlotThatBecomeDueLater` and `TestScriptThatIsAlwaysOvertakenIsRefused`.
