# Shard epochs

`recover` and `restore` give a shard a history that Raft did not agree on. Afterwards three kinds of node can appear:
one with the old history, whose committed entries may contradict the new ones; an empty one that knows no epoch;
and an old leader whose lease still stands, because the nodes that promised have lost their disks.

## Options

None of the rejected options was built. They failed on paper.

| Option | Why not |
|---|---|
| An epoch in the manifest and the peer handshake, with mismatches refused. This was the first plan, and the field existed | A refused node can never learn the new epoch, so an empty node needs a special case and an old one an operator. Adopting an epoch means wiping the store under a running replica. Leader hints are ordered by term and would need the epoch too |
| Keep the indexes, and have a follower drop its state when it sees a newer epoch | Storage and the core assume that the commit index and the snapshot index never go back. It also drops the other copies before the new one has arrived |
| The seed starts as the only voter and promotes the others | Writes are acknowledged from one disk meanwhile, and the promotions need resuming |
| **The epoch is the high digits of the term, and starts with a snapshot beyond every old index** | Chosen |

With the last, an old node is a follower that is far behind, and the existing snapshot transfer replaces its state
atomically. No format changed. The core gained one rule, that a log of an earlier epoch does not campaign, and three
calls. The unused epoch fields in the manifest, the segments and the handshake were removed.

The cost is cosmetic: terms and indexes of 15 digits. Minutes × 10⁹ stays below 2⁵³, exact in JSON and Prometheus,
until 2043. Seconds × 2³², the first idea, did not.

## Why the epoch follows the clock

The highest epoch plus 1 is not unique. Let nodes 1, 2 and 3 of five start epoch 1. Node 1 is wiped, 2 and 3 go
down, and 4 and 5 return. A second recovery sees only epoch 0 and picks 1 again. When 2 and 3 return, two histories
share terms and indexes. Nothing among the reachable nodes can tell, so the number has to come from outside.

## Details that mattered

- A fence cannot require that the node's term is from an earlier epoch: the term spreads from the first fenced node
  through probes, faster than the command. The promise record marks the fence instead.
- The seed is chosen again after the fence, since a log can grow until then.
- The seed fails its pending writes before it commits its own tail. They would be acknowledged from one disk.
- Member locations are binary, and a JSON string would have altered them, so a membership travels as base64.

## Evidence

15% of the simulator's seeds lose their majority, recover or restore, and then meet the usual faults with old disk
images among them. 40,000 seeds had 5,885 disasters and no violation. In 705 an old lease stood when the epoch
started, in 2,670 committed entries were lost, and in 286 the seed crashed and the run was repeated.

Each rule was then removed in turn, for 3,000 seeds:

| Removed | Violations | First |
|---|---|---|
| The seed's wait of one election timeout | 22 | Lease overlap |
| An obsolete log does not campaign | 389 | An empty node is elected and serves nothing |
| The gap in the indexes | 454 | Liveness. The checker also relies on the gap, so this shows less |

One violation on the way was the checker's. A debit from the seed's uncommitted tail was retried in the new epoch.
The store remembered its ID, correctly, and the model had never seen it commit.
