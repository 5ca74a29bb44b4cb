# After a restore by the command of 0.4.0, `VOID` refunded nothing

**Found by** a model checker of the serial generations. It upgraded the nodes, kept the archiver of 0.4.0, debited 30, and restored the latest time with the command of 0.4.0 into nodes of this release. `VOID` replied `voided` with an amount of 0.

**Cause.** The older command replays the feed of feature version 5 onto a base from before the upgrade. It copies the attributes of a balance unchanged, but keeps only the low 32 bits of a debit's generation, so the two differ.

**Fix.** A state that loads such *undeclared* attributes notices them.

- A node refuses to import them unless the command asks for feature version 5, which that of 0.4.0 never does. The error names the command to use, which restores the same archive correctly.
- Nodes of 0.4.0 accept them. During their later upgrade, the new members ignore those attributes as the old ones do, so `VOID` refunds and the hashes agree.
- From feature version 5, `VOID` of a debit that has only the low bits of its balance's generation fails with `NOVOID`. A debit from before the upgrade whose balance has ended gets that too, with a probability of 2⁻³².

| Rejected | Objection |
|---|---|
| A feed record that 0.4.0 cannot replay | It would stop its feed consumers and its archiver too |
| A comparison of only the low bits | An old debit could refund a new balance again |
| A refusal of the snapshot at every start | The upgrade of restored nodes of 0.4.0 would fail |
| Removing the high bits from the balances | Holds and authorizations keep theirs, and would then no longer match |

**What remains.** If restored nodes of 0.4.0 change the TTL of a key, they keep the Unix time that feature version 5 had stored for it, and it counts again after their upgrade.
Nothing in the key shows whether its TTL has changed, so a fix must remove all such times at the upgrade. A prototype on the state alone did that in one pass, which cleared the outdated time. It was not kept:

- The pass changes the state hash, so all replicas must run it. It cannot depend on the flag for undeclared attributes, which only the load of a snapshot sets, because slot moves bring such keys too.
- Run on every shard, it blocked for 1.5 s with 5 million keys that had no such time, on busy CPUs. That is an outage in each upgrade, and an election with a short timeout.
- The feed of the restored nodes still carries those times into archives, where they look like current ones.

**The state hash** omits `lastGeneration`, and stays so. No reply depends on it, and the first command that uses it stores it in a record, which the hash covers.

**Tests.** `TestImportRefusesRecordsAboveItsFeatureVersion`, `TestRestoreFindsEachUndeclaredAttribute`, `TestVoidOfATruncatedDebitRefundsOrFails`, `TestUndeclaredAttributesEnableNoExtendedRecords` and `TestDifferentLastGenerationChangesTheHashAtItsFirstUse`.
The checker's script gets the refusal. `TestKnownIssueUndeclaredUnixExpiryOutlastsALaterTTL` shows what remains.

**Cost.** One flag in each lookup of a key. The load of a snapshot from before feature version 5 decodes the attributes of each key.
