# Bugs found by review

A model that had written none of the code read what the simulator does not run: the server, the node, disk I/O, the
supervisor, the client, routing, and the commands. Each bug below was reproduced by a test before it was fixed. All are
where two features meet.

| Bug | Effect | Fix | Test |
|---|---|---|---|
| `init` recreated a shard whose members were all wiped, beside serving shards | Running it again, as a deployment script would, turned lost data into "no such key". The terms also started again at 1, below the leader hint that the other nodes kept. Four of six nodes then redirected to the old leader, which answered `CLUSTERDOWN` | All shards are prepared before any is activated, so `init` can tell a wiped shard from a new one, and refuses it. `recover --start-empty` starts it in a new epoch, whose terms exceed every hint | `TestWipedShardStartsEmptyOnlyOnRequest` |
| `recover` judged a shard only by the admin ports that it reached | With `--remove-unreachable` it split a healthy shard, although the one responding follower named a leader | If a member does not respond, it waits until no other names a leader, and refuses after three election timeouts | `TestRecoverRefusesAShardThatStillHasALeader` |
| `recover` ignored the logs of learners | During a membership change it discarded acknowledged writes that only a learner still held. If the voters were all empty it advised `restore`, which refuses a learner with data | The seed is the best log of any member. A learner is promoted in the first layout of the epoch | `TestRecoverFromALearner`, `TestRecoveryPlans` |
| `restore` took the members from the cluster file or a node's view | Both lag behind the log. The epoch started with an older membership than the nodes' views, which never go back | It follows the logs as `recover` does. Both check the revision again after fencing, and wait on the new members | `TestRestoreKeepsMembersThatTheClusterFileLacks` |
| The server checked for its removal only when it could not execute a request | A node that `recover` has removed can lead the earlier epoch. It served stale reads until its lease ended, although it knew of its removal | Removal ends lease reads and proposals at once | `TestRemovedLeaderServesNothing` |
| The client's `GetTTL` returns `NoExpiry`, which `SetTTL` sent as `PEXPIRE 0` | Copying the TTL of a key without expiry deleted the other key | `SetTTL` refuses `NoExpiry` | `TestCopyingNoExpiryDoesNotDeleteTheKey` |

## Not fixed

The client does not know `request_id_retention`, which may be as short as 1 s. With less than its `RetryTimeout` of 20 s,
a resent debit can be applied twice. The default of 1 h is safe, and the option states the requirement.

## Suspicions that were wrong

These were settled by reading, not by new tests.

- **The client resends a plain write, or reports "not executed" after an uncertain attempt.** The uncertainty stays with
  the request across redirects, refusals, cancellation and `Close`. Only `NOKEY` and `IDCONFLICT` clear it, and the log
  decides those for every attempt.
- **A newer admin route lacks a role check.** A route that names no role needs `admin`.
- **`restore` overwrites a write that arrives after its check.** Every member checks again as it is fenced, and all must
  succeed. The shard may then be stopped with that write in its log, and needs `recover`.
- **`local` initializes a wiped shard.** It prepares shards only while its marker file exists, which is before any write.
- **`init` or `local` activates a node whose damaged log looks empty.** Every repair replaces the directory ID.
- **A failed log write is repeated.** Only a write that the kernel declined to perform, or performed in part, is.
