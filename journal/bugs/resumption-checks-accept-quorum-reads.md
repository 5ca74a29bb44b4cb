# The checks of P5 accepted a leader without a lease

**Found by** a model that compared the checks with the promises.

**Symptom.** These would have passed: a leader that gives only quorum reads (chaos tests and audit); a read gap of any length in which
faults of a minority change every 2 E (chaos tests); lease reads missing from the serving intervals in read mode `client-lease` (chaos
tests); a gap of up to 20 E (the audit's test); transfers that fail for a minute (upgrade test).

**Cause.** A reply does not show whether it used the lease, and the limits were chosen for a loaded host.

**Fix.** The `INFO` after each probe includes `lease_reads`. P5 counts a leader's answer only if that counter has risen, and in
`client-lease` such answers need a serving interval. Only outages restart the 2 E. `TestTimeLimitOfResumption` runs the audit with 2 E.
The upgrade test repeats a transfer only if the leader refused to start it for lack of an eligible target.

**Limits.** While the audit replaces a machine, a new member can lead before it is probed, so debits count too. During a loop lag above
0.1 E, which breaks P5's condition on round trips, a leader's quorum reads count. Without that rule, `fast` with a lag of 300 ms had
no lease read for 2.2 s (`f1-lag-all`, read mode `lease`), 3.6 s (the same, `client-lease`) and 3.1 s (`f1-handover`, `client-lease`).
On a loaded host the first counted lease read follows a leader's first answer by up to 0.35 s, so among the chaos package's tests only
`TestTimeLimitOfLeaseReads` requires it. `leasekv chaos` always does.

**Rejected.** Probes that send `CLIENT LEASE ON` keep no timer, so they could read stale values in `unbounded-freeze`, and would hide a
Go client that never regains its lease.

**Tests.** `TestCheckAttributesEachAnomalyOfARun`, `TestOnlyLeaseReadsCountAsLeaseResumption`.

**Cost.** Three optional fields in a history. In a history without them, every answer of a leader counts.
