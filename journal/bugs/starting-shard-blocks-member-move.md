# A machine that dies while a resize adds a shard blocks its own replacement

**Found by** a model reviewer. The resize waited for the dead node of the new shard, and `member move` refused a shard without a leader, until `plan cancel`.

**Cause.** A shard starts only with all of its nodes, and its members changed only through its log.

**Fix.** While a running plan adds the shard, a change of its members gives it new nodes in the document, and the plan starts it again in a higher epoch.

**Test.** The cluster simulator's scenario of this name, and `healing-repairs-starting-shard`.
