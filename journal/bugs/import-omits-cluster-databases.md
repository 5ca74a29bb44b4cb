# An import from a Valkey 9 cluster omitted every database except 0

**Found by** a model tester of import and export. It exited with 0 after 10 of 1,010 keys.

**Cause.** The check for other databases assumed that a cluster has none.

**Fix.** It runs on every primary.

**Test.** `TestKilledImportFromClusterResumes`.
