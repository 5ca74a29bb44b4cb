# A command missed the only current member if an empty node answered first

**Found by** a model tester of the operator's tools. With an outdated cluster file, `status` failed for a serving cluster when the one listed member answered 300 ms late.

**Cause.** The first answer without newer layouts ended the discovery 100 ms later, even if it came from an empty node, which knows only its own cluster file.

**Fix.** Only the answer of a node with data starts those 100 ms.

**Tests.** `TestDiscoveryWaitsForADistantMemberAfterEmptyNodes`.

**Cost.** If a node is silent and no other reports an origin, the discovery takes 2 s.
