# Fast clocks on a minority expired request IDs early

**Found by** a model tester of the documented limits. With the leader and one follower at 11 times the real rate, a debit with a retention of 60 s applied again after 5.5 s. One fast node did the same through repeated terms.

**Cause.** Any one follower confirmed log time, and each term granted a new unconfirmed lead.

**Fix.** Log time never exceeds what a majority has confirmed. It runs behind that time instead of ahead of it, so a term gains nothing.
Within its term a fast leader can use up that distance, at most 1.5 s, so request IDs are kept that much longer.
A fixed debt of 1.5 s at each election was rejected, because it makes every TTL that much late.

**Tests.** `TestFastMinorityDoesNotAdvanceLogTime`. The simulator accelerates a second node, and no longer adds up the gains of terms. All three variants of the case pass on real processes.

**Cost.** Expiry is about one heartbeat interval later for each election. Under continuous transfers, log time ran at two thirds of real time.

Clocks that ran fast [in turn](clocks-fast-in-turn-expire-early.md) still gained.
