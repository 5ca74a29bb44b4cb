# An outdated cluster file replaced the addresses of members

Found by a model tester of the operator's tools. The first `drain` committed the addresses of the operator's copy, and the machines then failed to bind. The command sent whole layouts, and the leader checked only new nodes.

The command and the leader refuse a changed machine, host or port. The command takes each `listen_host` from that machine's running nodes, because no single file need hold them all. For a stopped machine it uses the leader's value, or else its own.

Test: `TestDrainKeepsAddressesDespiteAnOutdatedClusterFile`. The case passes on real processes. Cost: one query for each voter, so a change starts 2 s later beside a frozen node. Files must spell hosts alike.
