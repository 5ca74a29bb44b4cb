# A backlog delays the replacement of a pausing leader (open)

`leasekv chaos repeated-pauses --gateways --driver client --tls` with the default timing, two shards and 4,000 reads/s failed in 7 of 9 runs on four busy CPUs. A leader was replaced after 13.5 s, where 11 s are allowed.
Other runs took 17 s, and one with a single shard over 20 s. No answer was wrong.

The first iteration after a pause has no events, because `epoll_wait` was interrupted. It sends heartbeats, which renew the followers' promises.
The next iteration takes the whole backlog, and did not end within three further runs of 20 ms. So the leader never reached the rule that hands over. Without a backlog, it does so after 7 s.
In one profile, the backlog consisted of the followers' commit queries. The probes' `INFO` and other client requests have the same effect.

| Option | Result |
|---|---|
| Do not raise the clients' budgets after a single long pause | Tried: still 13.5 and 17 s. The peers' input has no such budget |
| Read less from peers | Not tried. The followers' latency reports, which the handover needs, are behind their queries |
| Answer only the newest query of each follower | Not tried. Queries were about half of that iteration |
| Read the backlog before the first heartbeat | Not tried. A leader that finishes it in its second run would renew the promises still later |
| Release after a second long pause, without any report and also in the middle of an iteration | Not tried. It is the only option that does not depend on the backlog, but a pause of all nodes would then cause elections |
