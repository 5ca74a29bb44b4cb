# A command missed the current members if its sample held only empty nodes

**Found by** a model tester of the fix for [distant members](discovery-skips-distant-nodes.md). With an outdated cluster file, and data on 1 of its 48 nodes, 8 of 40 runs of `status` lacked a later member.

**Cause.** The discovery asks 16 random nodes, and asked the others only if none of those answered. The answer of an empty node counted.

**Fix.** It asks the others unless a node with data has answered.

**Tests.** `TestDiscoveryContinuesAfterASampleOfEmptyNodes`.

**Cost.** If no sampled node reports an origin, as before `init`, every node gets one request. With silent nodes the discovery then takes up to 4 s instead of 2 s.
