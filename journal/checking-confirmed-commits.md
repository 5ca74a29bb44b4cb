# Checking confirmed commits and leaderless reads

## Problem

Most weakened rules produce a stale read only if a partition begins within one round trip and changes again at the right moment.

## Decision

The simulator checks the precondition, as it does for leases: when an entry is first applied, every majority must include a voter that had synced it
and known of its commit. Rules of the reader's side get faults that build their case: a minority with one forgetful or late voter, two removed
voters, and a relay to an earlier term. Each of the 17 planted defects failed within 1,000 seeds, and all but one within 200.

A liveness check silences the leader during writes. Every read must be answered within four round trips and two log writes. It runs only with a
realistic retained log, and does not count waits for a new segment, which failed one seed in 24,000.

## Defects found

| Defect | Fix |
|---|---|
| A reader learned of a commit from its second answer, and relayed it to the first peer only at the next repetition, E/200 later | The exchange is reconsidered in every iteration |
| A leader whose responsive majority included a stalled disk kept its lease, and failed reads of pending keys without end | It steps down after E/4 without progress. Letting followers confirm for it fails if one needs a snapshot. If no other majority works either, the step-down also ends the reads of other keys |
| A node behind its peers' compacted logs held each read for `request_timeout` | It stops offering reads until it has caught up |
| A rolled-back node no longer received an acknowledged entry to relay, because the holder now knew of its commit | The relayed tail starts at the confirmed index |
| Each repetition of a query fetched the same entries again, which filled a limited link and starved a catch-up. The fix for compacted logs exposed it, by leaving a query running without a read | One relayed message is in flight to a peer, and a query ends with its reads |
| By review: a flipped bit in a pending entry hid its key from the lease check | A damaged entry affects every key |

Queries also let a rolled-back node apply entries that no leader sent it. The simulator took that for a completed catch-up, and damaged a second node of three.
