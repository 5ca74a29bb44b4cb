# A follower can need two snapshots after a short outage

**Status:** fixed. The leader [reads its stored log](../catch-up.md#the-stored-log), which it keeps for such a follower. `TestShortOutageCostsAtMostOneSnapshot` checks that.

A follower that is cut off for 6 s under writes of several MB/s still counts as responsive when the leader's log no longer reaches it. The leader starts a transfer of its current snapshot, which waits for the link.
When the follower returns, it receives that snapshot, although a newer one exists. The entries after it then exceed twice the snapshot's size, the leader drops them, and a second transfer follows.

It first appeared with the machine service, which was a wrong suspect: three other seeds show it without one.

A transfer whose first chunk is unanswered restarts with a newer snapshot only once the stored log no longer continues the old one. Restarting at every new snapshot could go on forever, because a slow disk also delays that answer.
