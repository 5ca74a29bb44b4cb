# A recovered shard served slots that an intact shard owned

**Found by** a model tester of the operator's tools. The survivor of a shard had been down during the cluster's first move, and `recover --force` ran while the other machines were silent. A card with 10 available approved a debit of 80, which was later discarded.

**Cause.** Neither the survivor's log nor its document knew of a move, and `recover` took that for proof that there had been none. It went on after it had failed to confirm the document, and did not try with `--shard`.

**Fix.** A log that may lack its end and has no slot table is continued only if the group confirms the document, every machine responds, the document records the shard's table, or another shard's leader has no table either.
A cluster file with `initial_shard_count` adds its machines to those that must respond. `--remove-unreachable` gives up [only those that it removes](recovery-cannot-prove-slot-move.md).

**Tests.** `TestEveryRecoveryServesTheNewestCopyOfAMovedSlot`, and `TestServingShardProvesThatNoSlotHasMoved` for a cluster without moves.

**Cost.** A cluster that has never moved a slot needs its silent machines, or `--remove-unreachable`, if writes may be lost while neither the group nor any shard has a leader. No responding node can tell it from one that has.
