# Slot maps named removed nodes after a recovery

**Found by** a model tester, on real processes.

**Symptom.** After `recover --remove-unreachable`, in about one run of five, some nodes kept redirecting to the lost machines for other shards.

**Cause.** The links that spread layouts follow from those layouts. The recovery renumbered the survivors, so each closed its working links and dialed a dead node of its neighbour's old layout.

**Fix.** While an overlay peer has been disconnected for 3 s, a node dials the other members of that peer's shard in turn, and keeps the one that answers (`hints/fallback.go`).
Keeping the former links for a while would not help a node that restarts with an old layout.

**Test.** `TestFallbackFindsTheSurvivorOfAShard`. On real processes, every route worked in 25 of 25 recoveries.

**Cost.** At most one more connection for each disconnected overlay peer.
