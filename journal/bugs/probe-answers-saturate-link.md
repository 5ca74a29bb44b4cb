# Answers to probes filled a slow link

**Found by** a model tester, on real processes behind a rate-limited proxy.

**Symptom.** Two of three nodes restarted, one far behind, and the other's last entry held 1 MB. At 10 Mbit/s they exchanged 150 MB in two minutes and elected no leader that served.

**Cause.** The lagging node probed every E/40, and each answer repeated an entry that it could not merge. Votes and appends waited behind a full send queue. Relayed entries, in answers
to probes and in queries, were repeated without an acknowledgement too.

**Fix.** Each peer has one such message in flight (`raft/delivery.go`). A ping follows it, whose echo allows the next, as does the peer's progress, a lost connection, or E without either. Earlier releases echo it too.
An answer to a probe is dropped, not sent without its entries, because it would then support a candidate that lacks relayed writes. Up to 1 KiB of entries never cost an answer.
A node that could not merge a copy requests it again only after E/2, or once its log or term has changed.

**Tests.** `TestEntriesAreRepeatedOnlyAfterTheirPingIsEchoed` and `TestEntriesThatCannotBeMergedAreNotRequestedAgainAtOnce`. On real processes, a leader served after 11.9 s and 4.1 MB, and with `fast` at 100 Mbit/s after 1.3 s.

**Cost.** One ping for each message of relayed entries, and one more round trip before a lost one is repeated.
