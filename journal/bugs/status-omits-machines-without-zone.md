# `status` ignores that the machines without a zone hold a majority

**Found by** a model tester of the zones. It said that any zone can be lost.

**Cause.** The computation skipped the empty zone.

**Fix.** If any voter has a zone, the others count as the zone `(none)`, as in `member spread`.

**Test.** `TestMachinesWithoutAZoneCountAsOneZone`.
