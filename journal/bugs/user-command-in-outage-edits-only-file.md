# A user command in an outage edited only the operator's files

**Found by** a model tester of the operator's tools. The repeat of `user remove` said that the user did not exist while it could still write, and `user rotate admin` overwrote the only valid secret.

**Cause.** Until a command has shared the users, a failed discovery counted as a cluster without a configuration group. So did a response of empty nodes alone, also for `restart`, `drain` and `member`. `recover` kept that assumption for nodes that started after it.

**Fix.** With an incarnation in the cluster file, a user command needs the document, or a majority that confirms that there is none. `restart`, `drain` and `member` need the document or a node with data. `recover` looks for the document again after it has surveyed the nodes.
A checker of that fix closed two gaps. `user rotate` needs that confirmation with any cluster file, because a copy from before `init` has no incarnation. And `restart`, `drain` and `member` look for the document again once a shard has a leader, because the only node that responded may have had data but no `configuration/`; they then ran without a plan.

**Cost.** A stopped cluster without a configuration group needs `--offline` too, as does `user rotate` before the machines start. Without a group, `restart`, `drain` and `member` make one more discovery.

**Open.** A cluster file from before `init` has no incarnation, so with it and unshared users, an outage still looks like the time before `init` to the other user commands, which scripts run before the machines start: `TestKnownIssueUserCommandWithAClusterFileFromBeforeInitEditsOnlyTheFile`.

**Tests.** `TestCommandsChangeNothingWhileTheConfigurationIsUnknown`, `TestRotationInAnOutageKeepsTheSecretWithAClusterFileFromBeforeInit`, `TestCommandThatBeginsWithoutTheDocumentStoresItsPlan`. The path of `recover` has none.
