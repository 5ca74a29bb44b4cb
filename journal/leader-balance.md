# Planned handovers, and leaders that spread out again

## Problem

A restart should cost clients nothing, and afterwards each machine should lead its share again, without a coordinator
and without a stream of elections.

## Who decides the spread

| Option | Outcome |
|---|---|
| Each leader counts the leaders per machine in its hints, and moves if its own has too many | Not built. All leaders of a full machine see the same counts and move together, and hints lag, so it oscillates without damping |
| Each node computes one global assignment from all layouts | Not built. One shard's change can reassign others, so a `grow` of 480 steps would keep moving leaders |
| **The commands store a preferred leader in each log; a leader only ever hands to that node** | The target does not depend on load or timing, so there is nothing to oscillate |

The cost: the leaders of a machine that is down and not drained are spread by a hash, which is only roughly even.
A greedy choice of preferred leaders can get stuck when the fullest and the emptiest machine share no shard, so the
planner searches for a chain of moves. For 64 shards a drain moves exactly the drained machine's leaders.

The remaining source of flapping is a preferred leader that looks healthy as a follower and fails as a leader, such as
one with a slow disk. The delay doubles with each quick repetition, up to 16 times. The default of 30 s is independent of the
election timeout: three timeouts would be 3 s in the fast profile, which undoes a manual transfer before anyone can use it.

## SIGTERM

Two defects of the first handover, both found by reading it:

- It chose the follower with the longest log among those heard within half an election timeout. In a rolling restart of
  an idle shard that includes the node stopped just before, and a release to a dead successor makes the others wait 1 to
  2 s. A target must now be connected, and acknowledge a round sent after the transfer began.
- The node exited as soon as it knew its successor. Writes still in its sockets then have an unknown outcome, which the
  client cannot retry for `SET`. It now redirects until 100 ms pass without a request.

The second change alone, in alternating runs of `restart --all` on 4 x 5 nodes with 25,000 reads/s and 8,000 `SET`s/s
through the Go client, on a busy host:

| | Failed writes | Longest read gap | Duration |
|---|---|---|---|
| Exit at once | 8, 0, 0 | 19 ms, 33 ms, under 10 ms | 2.3, 1.4, 1.3 s |
| Redirect until quiet | 0, 0, 0 | 12 ms, under 10 ms twice | 2.6 s each |

A client that ignores redirects, as the chaos probes do, keeps the node for the whole limit of 2 s.
At first followers waited too. When `local` stopped all nodes under those probes, they stayed available as
successors, and one shard went through 15 terms in 0.8 s. Now only a recent leader waits, and it never hands over
twice to the same node.
