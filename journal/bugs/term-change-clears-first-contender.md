# A change of term cleared the first contender

**Found by** the simulator, as a violation of P5 in one of two million seeds of an unreleased build.

**Symptom.** Two nodes campaigned for one term, because the later one in the [order of contenders](../pre-vote-order.md) could not hear the first. The vote was split, and under lag the second election ended too late.

**Cause.** A voter withheld its vote from a later contender only if the vote request itself would have raised its term. Here a pre-vote response raised it earlier, which skipped that check and also cleared the first contender.

**Fix.** The first contender outlasts a change of term. A voter that has not voted in the requested term reserves its vote while that contender's last request is from an earlier term, and less than E/20 old. It only delays votes, so safety does not depend on it.

**Test.** `TestVoteIsReservedForFirstContenderWhateverMessageRaisesTheTerm`; two of its five cases fail at a048044. The order of messages was not reproduced on real processes.

**Cost.** If the first contender dies, a vote waits up to E/20.
