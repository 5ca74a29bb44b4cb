# `restore` waited silently for an occupied port

**Found by** a model tester. Another process listened on a port of the configuration group. The shards served, and `restore` printed nothing until its timeout of six hours.

**Cause.** The group starts only with all its nodes. The supervisor logged the error and restarted the node, but the command never asked it.

**Options.** Failing at once would leave the backup's settings and users unrestored, because a second `restore` refuses shards with data. Taking other ports would bypass the documented firewall rules.

**Fix.** `init`, `restore`, `adopt` and `recover` print the supervisor's error within about a second, and continue once the port is free. A cluster file without `monitor_port` gets no such message.

**Test.** `TestRestoreNamesAnOccupiedPortOfTheGroupAndContinuesOnceItIsFree`.
