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

The last two scripts of `regressions.txt` report overlapping leases without the rule. The simulator no longer waits for lagging members
after the rollback of a removed node. It keeps the holders reachable until 0.1 E after that node has loaded.
