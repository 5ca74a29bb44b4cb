# One damaged page of request IDs keeps a whole machine down

**Found by** the outside check, before any release. It flipped one bit in a file of request IDs on a stopped machine, and started the machine under load.

**Cause.** A start verifies only a file's filter and index. The node read the page for an entry of its catch-up, and exited so that its next start would rebuild it. Another node of the machine was still loading, and any failure before `ready` ended the supervisor, with all its nodes.

**Fix.** The supervisor restarts a node that exits with `corrupt data`, also before it is ready.

**Test.** `TestStartSurvivesOnlyAFailureThatARestartRepairs`.
