# `member add` brought back the history that an undo had given up

**Found by** a model tester of disasters during member changes.

**Symptom.** After "Undoing a removal by recover", `member add` reused a node ID, and the machine started that node on a directory of the abandoned epoch. The shard stopped, and `recover` lost every write since the undo.
If the survivor had been replaced before the undo, the undo returned no write. If another shard had taken the ports of a removed node, the machines did not start.

**Cause.** The steps restored the whole `[[shard]]` table, including `revision` and `last_node_id`. Removed nodes that had never learned of their removal elected a leader in their old epoch, so every file of the abandoned history outranked the shard.
The steps also renamed only the directories of current members.

**Fix.** Only the manual changed. The table keeps `revision` and `last_node_id`, and every node in it starts on an empty or copied directory. None votes, so `recover` starts an epoch and a revision above that table's.
The steps for a replaced log already had both properties. In one run with an addition and a move before that undo, the epoch, the revision and the next ID were all higher.

**Tests.** `TestWritesOfRemovedNodesCanBeBroughtBack` follows the steps on real processes. It fails with the former table, and with the original directories in place of copies.
The tester's script passes with the new steps, also with a replaced survivor, with taken ports, and if one or two added members are down and return with their old files.

**Cost.** The copies need the disk space of the removed nodes a second time.

## Members that miss the undo

A majority of the abandoned members served its data if it was down during the undo and started with its old files. Three causes are fixed:

| Cause | Fix | Evidence on real processes |
|---|---|---|
| The steps took the abandoned members out of the table, so `recover` succeeded without them and without a flag | The table keeps them. `recover` then needs each to respond, or `--remove-unreachable` | `TestWritesOfRemovedNodesCanBeBroughtBack`, with the replacement up and down |
| Neither side dialed the other | Both [record the nodes that their epoch dropped](recover-omits-former-voters.md) | A returned survivor answered stale reads for the whole 3 s of a run. With only this fix, it did so for 2 ms in one of 22 runs |
| They elected a leader before the first answer arrived | After a new epoch, a node that starts with former voters delays its campaign by half an election timeout, or until it hears a leader | With the members paused for 300 ms, 15 of 15 runs had stale reads before, and none after. They had one or three abandoned members. `TestRestartedNodeAwaitsFormerVotersOnlyAfterANewEpoch` |

**Cost.** A shard that has been restored or recovered, and has removed a voter in the last 30 days, elects its first leader up to half an election timeout later after all of its nodes start.
With a single voter, that is every restart. After the undo, the operator removes the surplus members.

**Open.** The abandoned majority still serves if the undo went ahead without it, and it hears no member during that wait (`survivor_returns_after_undo.py`). No node can prevent that:

1. In run A, the majority stops, nothing else happens, and it starts again while the removed nodes are dead. It must serve, because that is the purpose of `--remove-unreachable`.
2. In run B, the undo happens meanwhile, and a partition separates the majority from all other nodes and from the clients that know of the undo.
3. The undo wrote nothing on those machines. So they have the same files, clocks and messages in both runs, and serve in B if they serve in A. A longer wait only needs a longer partition.

Only a refusal of the undo excludes run B, and that is now the default. `--remove-unreachable` overrides it with the operator's statement that those nodes stay down, as in any `recover`.
Without that override, a shard whose abandoned members are destroyed could never return to the removed nodes. `recover` cannot check a member that the table omits, because no node that it reaches knows of that member.

Identity files do not affect step 3. The undo keeps the incarnation, and a machine that is down records no new epoch.
Nor does the configuration group. If the abandoned members are the only machines that `recover` left, it has put the group on them, and that group confirms the same document in both runs.
