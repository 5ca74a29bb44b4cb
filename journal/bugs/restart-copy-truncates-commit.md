# The restart check truncated a committed entry

**Found by** a model tester of consensus. After cuts and one restart, a node panicked at every start.

**Cause.** It had learned a commit of an old term from a relay. A peer's log ended in an uncommitted entry of a later term at that index, and the restart check copied it.

**Fix.** Entries from a probe answer or a relay are ignored if they contradict the commit, and are not relayed.

**Tests.** `TestPeerMessagesDoNotTruncateCommit`. The case passes on real processes.

**Cost.** None.
