# A transfer can be won by another node

Found by `leasekv chaos failover --shards 64 --profile fast`, on a machine with a load average above 100.

Of 64 simultaneous transfers to one machine, at least two ended with another node as the leader. The admin client
then waited for the requested node until its timeout. No promise was violated, and the shards kept serving.

A wrong guess was that the other followers campaign only 2.5 ms behind the named successor. A release that names one
postpones them by E/10 to E/5, which is 100 to 200 ms in the fast profile. So the successor must have been delayed for
that long, by the scheduler or by the sync of its vote. This was not traced.

At first the chaos scenarios repeated such a transfer, which left `leasekv transfer` waiting. The admin client now
repeats the request itself, up to three in all, and chaos fails if those do not suffice.

After [two causes were fixed](bugs/transfer-won-by-wrong-node.md), the target won each of 1,000 transfers with `fast` on five nodes, under writes and at a load average of about 100.
