# The replicated feature version

## Problem

A node that met an unknown operation in a committed entry exited, and again at each start. The first new command would
have stopped every shard whose leader was upgraded before its followers.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where in the log | The data of an empty entry, and the snapshot metadata | A new entry type, which 84f4b83 rejects. The same record carries directory generations, which are needed during the upgrade. |
| When it rises | Every member, learners included, has responded recently with support, and the membership is committed | An operator's command: one more step that can be forgotten. The cost is that no older build can rejoin afterwards. |
| When commands may use it | Once committed | Once appended: a status could then show a version that a truncation takes back. |
| How an older build notices | From the hard state, which starts every batch, before `Open` writes anything | From the entries: an unknown entry type reads as damage, and the repair would rewrite the log. |
| An older build on an empty directory | The leader sends it no entries, ignores its acknowledgements and refuses its promotion | Refusing to add the learner: its process starts only after it is added, so its version is not known yet. |

## Checked on real processes

Three nodes were upgraded one by one from 84f4b83, with one recovery in between. The version stayed 0 until the third
upgrade and was then 1. 84f4b83 on an empty directory was then shown as excluded, and recovered after its upgrade.

## Cost

A new shard appends one more entry. That shifted two simulator scripts whose follower needed a snapshot only because
of its exact state at the start; their partitions now outlast the time for which the leader keeps entries.
