# A backup that started in an outage lacked the settings and users

**Found by** a model tester of the operator's tools. The restore had a request ID retention of 1 h instead of 24 h.

**Cause.** A command that starts while no node responds has no configuration document. `addConfiguration` took that for a cluster without one. The archiver's bases use the same function.

**Fix.** After the copy, it discovers the document, and fails unless it finds one or a majority confirms that the cluster has none. The archiver retries such a base.

**Test.** `TestBackupHasTheConfigurationThatItsClientLacked`.
