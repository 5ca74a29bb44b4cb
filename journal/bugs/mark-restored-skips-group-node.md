# `mark-restored` skipped the node of the configuration group

**Found by** a model tester of the configuration group. With a damaged `configuration/document`, the command succeeded, and the unmarked node helped to elect a leader without an acknowledged plan.

**Cause.** The command found the group's directories through that document, and ignored the error of reading it.

**Fix.** It marks every directory in `configuration/` that has the name of a node.

**Test.** `TestMarkRestoredFindsTheGroupWithoutItsDocument`.
