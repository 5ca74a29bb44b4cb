# A restarted node remembers commits that it lacks

## Problem

Seed 8669603 lost committed entries after a removed node was rolled back at block level, although a holder had answered its
probes ([the first attempt](bugs-found-by-the-simulator.md#failures-that-narrowed-the-fault-model)). The restart check knew only
log positions. A newer log may be uncommitted and its holder unable to win, so every wait for one needs a timeout (P5), and the
node then votes for anything. A member had the same hole whenever no leader caught it up within 1.5 E.

## Options

| Option | Result |
|---|---|
| Extend the waits while a leader is heard | Built. It violated P5 and left the case open |
| A peer reports the removal, and the node enters recovery | Not built. It needs no disk format, but covers only removed nodes, and makes recovery a state of undamaged nodes |
| Every node that lacks a committed entry enters recovery | Not built. After a full restart every lagging follower would stop counting, and P5 would hold only by its own exemption |
| A peer reports its commit position, and the node refuses older logs, in memory | Not enough: the failing seed has a power loss after the answer |
| The same, stored in the hard state | **Chosen** |

A committed entry needs no timeout. By leader completeness a log without it cannot win a later term unless a voter has lost
data, so the refusal removes only elections that lose writes. The position is stored only while the node's own log is older, and
costs a lagging node one sync for each round of probes.

## Costs

- Two format versions: the probe response (peer protocol 2) and the hard state (data directory 2).
- A shard can now stop with an intact majority, if every holder is lost after one has answered. `leasekv status` names the index,
  and `leasekv recover` accepts such a shard. Its first version then printed "No acknowledged write is lost"; a test caught that.
- A real node stopped all Raft traffic on learning of its removal, and the layout arrives before the first answer. It now still probes.

## Checks

The last two scripts of `regressions.txt` report overlapping leases without the rule.

The first change of the injector resumed the faults 0.1 E after a removed node had loaded. That was later than before if no member lagged, and
members were still caught up first, so random seeds hardly depended on the rule. The injector now resumes at the earlier of the two times. It also
cuts the holders off as soon as one has answered, which 665 of the seeds 1 to 20,000 reach.

| Injector | Rule | Seeds | Violations |
|---|---|---|---|
| First change | Removed from `getVoteTime` | 1 to 20,000 | 0 |
| With the cut | Removed from `getVoteTime` | 1 to 20,000 | 124, the first at seed 17 |
| With the cut | Present | 1 to 170,000 | 0 |

At commit cfb3e78, seeds 9,000,001 to 11,100,000 had no violation, and 65,593 of them reached the cut.

Three machines with two shards went from commit c66261a to this change one at a time, and back with empty directories, under 10,000 checked reads and
4,000 writes a second. There were kills and transfers at each stage of the upgrade, snapshots in both directions, and backups with both commands. No answer
was wrong, no frame invalid, and no node entered recovery during the upgrade.

## What the rule does not cover

A rollback also erases votes. In a script, n3 helps to elect leaders of terms 2 and 3 among n1 to n3, which commit nothing, and is then rolled back while n1
and n2 are down. n4 and n5 answer from term 1 and know every commit. After E, n3 elects n4 in term 2, and a write is acknowledged. n1 returns with an
entry of term 3, wins, and overwrites it. To n3 this looks like a crash in term 1, after which P5 requires that election. So P6 also requires an answer
from the node's last term. A large jump of the term after an incomplete restart check would make such a collision unlikely; it is not built.
