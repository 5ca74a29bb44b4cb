# A replaced intermediate certificate was never loaded

**Found by** a model tester of security. The client and peer ports presented the old intermediate until it expired, while `certs status` said ok.

**Cause.** The digest that signals a change covered only the leaf.

**Fix.** It covers the whole chain, and is unchanged for a file without intermediates.

**Tests.** `TestStoreFollowsTheWholeChain`. The case passes on real processes.

**Cost.** With intermediates, `certs status` reports a difference between a048044 and this build during an upgrade.
