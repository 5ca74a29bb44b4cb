# A recovery can still select the old copy of a moved slot

**Found by** the author of the fixes for [recovered shards](recovered-shard-serves-moved-slot.md) and [restored slots](restored-slots-lose-to-older-copy.md), and reproduced on real processes by their reviewer. All three cases are open.

| Case | Cause | What a fix needs |
|---|---|---|
| Every machine that knew of the first move is lost or given up | The remaining machines hold exactly what they would in a cluster without moves | A first move that waits for every machine, or a record outside the cluster |
| No document records the move, and a partition separates the shards | `recover` starts the epoch first, and disables its slots only afterwards, if a leader reports a move. Until then only the gossip protects them | Slot reports of followers too, and an epoch that starts with disabled slots |
| The backup precedes the move, but is later than the recovered log | Both copies have one version, and the former owner's own is selected | A comparison of their positions in the former owner's log |

None of these fixes was tried.

**Tests.** The three expected failures in `test/configuration/known_issues_moves_test.go`.
