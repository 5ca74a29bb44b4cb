# A transfer can be won by another node

Found by `leasekv chaos failover --shards 64 --profile fast`, on a machine with a load average above 100.

Of 64 simultaneous transfers to one machine, at least two ended with another node as the leader. The admin client
then waited for the requested node until its timeout. No promise was violated, and the shards kept serving.

A release frees every follower. The named successor campaigns at once, and the others after their rank times E/400,
which is 2.5 ms in the fast profile. So a successor that is descheduled for a few milliseconds can lose. This cause is
inferred from the code and was not traced.

The chaos scenarios repeat such a transfer. Anything else that needs a particular leader must do so too.
