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

**Open.** A majority of the abandoned members can serve their data if it was down during the undo and starts with its old files (`survivor_returns_after_undo.py`). The higher epoch and revision take effect only once a current node reaches them.
Until then, they have the same files and receive the same messages as in a run without an undo, where they must serve.

**Cost.** The copies need the disk space of the removed nodes a second time.
