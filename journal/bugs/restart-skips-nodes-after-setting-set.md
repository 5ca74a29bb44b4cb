# `restart --all` skips machines after `setting set`

**Found by** a model tester of the configuration group. It reported an unfinished run that did not exist.

**Cause.** A plan of settings set the marks of `restart`. When it passed to another reconciler, that one cleared only the marks of the remaining machines.

**Fix.** Such a plan sets no marks, since the settings of the nodes show its progress.

**Test.** `TestRestartAfterAChangeOfSettingsSkipsNoNode`.
