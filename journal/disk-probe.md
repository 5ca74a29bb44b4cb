# Proof of working disks before a handover

## Problem

A leader keeps its lease while a majority's disks are stalled, because heartbeats write nothing. On an idle shard the
followers even counted as syncing, since they had nothing left to sync. Rebalancing then released the lease, and no vote could
be synced. A transfer also checked only its target. The simulator's fault `transfer-during-disk-stall` failed 42 of the first
3,000 seeds on that code.

## Options

| Option | Outcome |
|---|---|
| A check in the balancer | Not built. `transfer`, `drain`, SIGTERM and the handover from a stalled disk have the same fault, and the simulator does not run the balancer |
| A periodic write on idle shards | Not built. It costs syncs on every node all the time, and the proof is as old as the period |
| A new message that requests a sync | Not built. Released followers would not answer it |
| **An empty entry at each transfer, which the target and a majority must sync within 1 s** | One entry a transfer, no format change |

## What failed

The first version exempted only a leader that had never served. It refused the transfer in the first script of
`regressions.txt`, whose leader has an expired lease, so that script no longer reached the election that it tests. The exemption
is now "holds no lease", and is evaluated again at the release, because the lease can return during the drain.

## Limits

A disk that stalls after the probe still fails the election. A leader whose own disk is stalled allows 4 s, and takes a follower
that waits for a snapshot from that disk without a probe: that follower can receive no entry before a handover.
