# A slot table in every shard

**Problem.** A shard got its table before the first move. So a resized cluster ran other code than every other test cluster, for each write and in each repair.
`recover` had to prove that no slot had moved, by three kinds of evidence, and repaired shards that had missed their table at two points. [An earlier attempt](cuts.md#why-shards-still-start-without-a-slot-table) stopped because a reassignment needed the group and every shard.

## Options

| Option | Result |
|---|---|
| The state derives an implicit table from the shard's number | Rejected. It renames the case without a table, and replicas of two releases would apply an entry differently |
| A new epoch keeps an initial table, and the first plan marks all tables | Rejected. Every proof would stay, with the mark in place of the table |
| The reconciler adopts all shards after `init` | Rejected. Shards would wait for the group, and each claim would be gossiped |
| **The leader creates the table, and each `recover` reassigns** | Chosen |

The table's runs have version 0, like a log without one. So no claim is gossiped, and the backups of 0.5.0 rank as before. My first plan reused `StepAdopt`, whose version 1 would have let an old log win against a later backup.
A backup treats an initial table as none, and a restore keeps it. That preserves the copy of whole files, and with it the feed.

## Reassigning without the other shards

Giving every cluster the old reassignment would have made one dead shard, or a dead group, block the repair of any other. But if each shard holds exactly its recorded slots, no owner changes.
The shards without a leader are then left out, and without a group the ID follows the highest in the tables. Resized clusters gain this too.

What remains is a move that neither the document nor a responding node shows. The check for silent machines now follows the new epoch instead of preceding it, since disabled slots are safe.
One proof is lost: a shard without a table showed that no move had begun anywhere. `FEEDS` used it while the group was down, and now needs every shard then.

## Cost

Each key of a shared read or a write needs its slot once more: 13 to 18 ns for 17 bytes in three runs on a busy host, or under 1% of a core at 425,000 requests a second. The main load was not measured again for this.

## Tests

The simulator recovers a shard with an initial table, and catches the planted defect `initial-slots-kept` in 40 of 40 seeds. `TestRecoverOmitsAShardThatItDoesNotConcern` and the other tests of `missed_move_test.go` run real processes.
The cluster simulator creates the tables, but has no `recover`.

One test failed for a reason that I had not expected. The command that creates the table opens the grants, so a machine service then acknowledges the next write of a paused follower.
