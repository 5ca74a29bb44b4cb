# Planned maintenance failed writes of rueidis

**Partly fixed. Found by** a model tester of the [fix for redirects to a command's first node](rueidis-redirected-to-first-node.md): `restart --all` gave `TRYAGAIN` to 18 of 34,514 calls.
A second model tester also saw `EOF` and refused connections, which a048044 has too (82 of 24,643 calls with 16 shards).

**Causes.**

- `restart` and `drain --undo` could return the leadership within 2 s. Nodes then refuse to redirect rueidis, because it could reorder a call.
- A stopping leader exited 100 ms after its last redirect. rueidis keeps sending to it until a refresh of its slot map, which it delays by up to 1 s, and resends no write.

**Fix.** A leader reports its tenure. `restart` waits for 2.25 s of it before it stops a leader, and both commands wait for 4.25 s before they return the leadership (`member/tenure.go`).
A stopping leader redirects for at least 1.5 s while rueidis is connected (`node/stop.go`). No reply has changed, so the rules against reordering still apply. A delayed `MOVED` would not do, because it would still name the command's first node.

Two programs each sent 21,000 to 36,000 calls of `GET` and `INCR` in a run, one of them with `ToRetryable`. No call was out of order.

| Commands | Shards × nodes | Timing | Failed calls before | After |
|---|---|---|---|---|
| `restart --all` | 4 × 3 | default | 24, and 71 in a second run | 0 in both |
| `restart --all` | 4 × 3 | `fast` | 35 | 0 |
| `restart --all` | 16 × 5 | default | 153 | 0 |
| `restart --all` | 16 × 5 | `fast` | 159 | 0 |
| `restart --all` | 64 × 5 | default | 163, of which 44 got `TRYAGAIN`; 124 on a048044 | 110, all `EOF` or a refused connection |
| `drain`, then `drain --undo` at once | 4 × 3 | default | 43 | 0 |
| The same | 4 × 3 | `fast` | Not run | 0 |
| The same | 16 × 5 | Both | Not run | 0 |

**Tests.** `TestMaintenanceDelaysTheReturnOfALeader`, `TestReturnAfterTheMinimumTenureIsRedirected` and `TestStoppingLeaderOutlastsTheSlotMapOfRueidis`.

**Cost.** On a busy host, `restart --all` took about 9 s instead of 6 with 4 shards, and 20 s instead of 12 with 16. A run therefore had three or four restarts instead of four to six.
With 320 nodes each wait is 7 s longer, and one restart took 49 s instead of 19.

**What remains.** A write still fails if the client's map names a node that has exited: after the client was idle, or above about 100 nodes, where rueidis delays a refresh for longer than a node takes to stop.
`rueidis_writes_to_stopped_leader` shows the first, as it does on a048044. `transfer`, `drain` without `--undo`, `member` and a `rebalance_delay` of a few seconds can still return the leadership early.
