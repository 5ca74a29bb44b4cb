# The audit log stored keys

**Found by** a model that compared the manual's promises. Logs are to contain no keys, but `leasekv shard move --key card:42` sent its whole command line for the audit log. Keys can be card numbers.

**Cause.** `describeCommandLine` omitted only URLs.

**Fix.** It also omits the values of `--key`, the only flag that takes a key. Existing audit logs keep theirs.

**Test.** `TestAuditedCommandLineHasNoKeyOrPassword`.
