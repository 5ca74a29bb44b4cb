# A restart counted a voter that did not acknowledge

Found by a model tester of the operator's tools. `restart` stopped a node while another was cut off or had only just started. The leader's view still rested on earlier heartbeats.

`restart` and `drain` require the remaining majority to sync an entry appended after the request.

Test: `TestRestartDoesNotDependOnAnIdleStalledDisk`. The case passes on real processes. Cost: one empty entry and a round trip for each check. The command waits or refuses while a majority needs more than 4 s to sync. A leader of an earlier release makes no such check.
