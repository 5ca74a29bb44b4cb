# The manual had no way to undo `--remove-unreachable`

**Found by** a model review of the manual. It said that the flag cannot be undone, so writes that only the removed nodes held seemed lost for good.

**Cause.** The documented steps copy a replaced log into a member's directory, and no member accepts the files of another node. The data itself is safe: a removed node keeps its log, also after it has learned of its removal.

**Fix.** Only the manual changed. The removal is stored in the remaining members' logs, the `members.json` files and rewritten cluster files. With those set aside, `recover` continues the logs of the removed nodes.

**Tests.** `TestWritesOfRemovedNodesCanBeBroughtBack`, on real processes. The steps also returned the writes, in one run each, if the removed nodes had not run since, and if only one of two shards was concerned.

**Cost.** The steps stop the whole cluster, because every running node spreads the newer layout.
