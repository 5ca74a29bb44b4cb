# An import from a Valkey cluster omitted keys, and reported none missing

**Found by** a model tester. An interrupted resharding had moved 40 of 1,000 keys to a primary that had no slot yet.

**Cause.** The import listed the primaries with `CLUSTER SLOTS`, which omits such a primary and the open slot.

**Fix.** At its start and after each pass, the import reads `CLUSTER NODES` at every owner of slots, because a node shows only its own open slots. It fails at an open slot, at an address that leads to another node ID, and at a primary without slots that has keys or does not answer. The last case includes a dead former primary: `SETSLOT STABLE` leaves no trace of the keys that it received.

Following `ASK` redirects was rejected, because a key can move between the scans of its two servers.

**Cost.** The source's user needs `+cluster|nodes`.

**Test.** `TestImportFailsUnlessItReadsEveryServerWithKeys`.
