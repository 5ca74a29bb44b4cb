# Zones

**Problem.** Round-robin placement gave a shard consecutive machines. With 15 machines listed site by site, all 64 shards had a majority in one site,
and one `member move` on a safe layout left 7 of 16 shards exposed without a warning.

## The rule

A zone may hold n - quorum(n) of n voters: 1 of 3 or 4, 2 of 5 or 6. `ZoneCounts` is the only code that knows this. The allocator ranks machines by it,
and `checkZones` applies it again to the finished list of steps, so a fault in the planning gives a refusal and not an unsafe step.
A shard that is unsafe already may pass through any step, but may not end worse: otherwise nobody could repair it.

## Replacing a node within a zone of two

| Option | Result |
|---|---|
| Add, then remove | 3-2-1: the loss of the first zone leaves 3 of 6 |
| Remove, then add | 1-2-1: the loss of the second leaves 2 of 4 |
| Joint consensus | Safe, and the only way for three replicas in three zones. Not built: the lease, recovery and follower reads all assume one set of voters |
| **Two replacements through the smallest zone** | Only existing steps. Copies the data twice, and needs a spare machine there |

Growing 64 x 5 from 5 to 15 machines takes 218 replacements, where 210 is the minimum without zones.
The second replacement is not recorded before it begins, so an interruption can leave the node on the intermediate machine. That layout is safe.

## Where the zone is stored

The machines' cluster files are never updated, so a joining machine's zone has to travel in the layout. 0.3.0 refuses a location with a further field.
So only a node with a zone has the new location version, and `member` refuses to write one while any node runs an older release.
`leader_zone` is a setting, because only commands use it.

`gateway_port` took the other way: one setting, with the rule of `monitor_port`. A port for each machine in the layout would have changed the format for every cluster,
and DNS needs the same port on all hosts anyway. It lies inside the ports that were kept for joining machines' monitors, so no generated port moved.

## What the property tests found

- Ties by the order of the file left one of 18 machines with 19 nodes, where the mean is 17.8. Ties now go to the zone with the most machines at that count.
- A fixed order makes the same machines share all their shards. One machine was then the only voter in the leader zone for 21 of 64 shards, and led them all. The last tie is now broken by a hash of the shard.
- `member remove` during an interrupted replacement was accepted, because the voter that was about to leave still counted. The result is now judged without it.

## Failover within the leader zone

Voters outside the zone rank behind those in it, in elections and handovers. Delaying them further, like drained nodes, would add E/10 to the loss of the whole zone, and a newer log would still win.
So a leader outside the zone instead returns to any voter in it after `rebalance_delay`, while the preferred leader is down.
