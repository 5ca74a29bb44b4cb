# Repeated votes and late acknowledgements

## Problem

Two of a million seeds at ecdfcf5 violated P5. In both, every node had a loop lag of 0.03 E.

**Seed 10,422,023.** A node voted and restarted before the candidate received the vote. It granted the stored vote again at 1.07 E, but only a
new vote started the backoff. So it continued its own pre-vote, raised the term, and deposed the node that it had just elected.

**Seed 10,510,671.** A leader reached one of four followers. Another, whose link worked in one direction only, acknowledged a round again 0.5 E
after it was sent. The quorum timeout [ran from the confirmation](pre-vote-order.md#a-lag-of-300-ms-with-the-fast-profile), so the leader
renewed the promise of a required voter until 1.43 E.

## Decision

The first grant of a stored vote starts the same backoff as a new vote. The first seed then needs one election.

The quorum timeout runs from the confirmation, or from the sending of the sixth newer round if that is earlier. A lagging leader sends fewer
rounds in a round trip. The leader of the second seed then releases at 1.07 E.

Each script of `internal/check/sim/testdata/repeated_responses.txt` fails without its change.

| Rejected without a trial | Reason |
|---|---|
| A backoff after every repeated grant | A candidate that receives no responses would block its voters indefinitely |
| A follower acknowledges each round once | A response that the network delays has the same effect |
