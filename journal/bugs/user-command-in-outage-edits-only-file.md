# A user command in an outage edited only the operator's files

**Found by** a model tester of the operator's tools. The repeat of `user remove` said that the user did not exist while it could still write, and `user rotate admin` overwrote the only valid secret.

**Cause.** Until a command has shared the users, a failed discovery counted as a cluster without a configuration group. So did a response of empty nodes alone, also for `restart`, `drain` and `member`. `recover` kept that assumption for nodes that started after it.

**Fix.** With an incarnation in the cluster file, a user command needs the document, or a majority that confirms that there is none. `restart`, `drain` and `member` need the document or a node with data. `recover` looks for the document again after it has surveyed the nodes.
A checker of that fix closed two gaps. `user rotate` needs that confirmation with any cluster file, because a copy from before `init` has no incarnation. And `restart`, `drain` and `member` look for the document again once a shard has a leader, because the only node that responded may have had data but no `configuration/`; they then ran without a plan.

With a cluster file from before `init`, an outage looks like the time before the machines start. So every command that can withdraw access now needs the confirmation too.
Empty nodes count only if every machine responds, because a wiped majority had confirmed that there is no document. The command asks every node; with one random node of each machine, it refused by chance while single nodes were down.

**Cost.** A stopped cluster without a configuration group needs `--offline` too, as do all commands but `add` and `list` before the machines start. Without a group, `restart`, `drain` and `member` make one more discovery.

**Limits.** With that file and no response, `add` and `list` still use only the operator's file, and say so. The manual runs `user add` before the machines start, with the same files and the same refused connections. Neither command withdraws access.

**Tests.** `TestCommandsChangeNothingWhileTheConfigurationIsUnknown`, `TestRotationInAnOutageKeepsTheSecretWithAClusterFileFromBeforeInit`, `TestWithdrawalsInAnOutageFailWithAClusterFileFromBeforeInit`, `TestUserCommandsEditTheFileBeforeInit`, `TestUserCommandWithoutAGroupNeedsOnlyOneNodeOfEachMachine`, `TestCommandThatBeginsWithoutTheDocumentStoresItsPlan`. The path of `recover` has none.
