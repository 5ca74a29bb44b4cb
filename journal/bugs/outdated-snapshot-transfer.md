# A follower can need two snapshots after a short outage

**Status:** open. It costs time and bandwidth, and no data. `TestKnownIssueShortOutageCostsTwoSnapshots` reproduces it.

A follower that is cut off for 6 s under writes of several MB/s still counts as responsive when the leader's log no longer reaches it. The leader starts a transfer of its current snapshot, which waits for the link.
When the follower returns, it receives that snapshot, although a newer one exists. The entries after it then exceed twice the snapshot's size, the leader drops them, and a second transfer follows.

It first appeared with the machine service, which was a wrong suspect: three other seeds show it without one.

A transfer whose first chunk was lost could restart with the newest snapshot. That is not built, because a slow disk also delays the answer to the first chunk, and frequent snapshots could then restart the transfer forever.
