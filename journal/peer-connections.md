# One connection for each pair of nodes

## Problem

A killed leader's successor must deliver its release within milliseconds, and after a silent partition
heals, traffic must resume well inside two election timeouts (P5; 2 s in the fast profile). Idle links must
cost almost nothing, because 64 x 5 nodes have over a thousand of them.

## Who dials

The first three options were rejected by reasoning, and not built.

- **Only the lower ID dials.** A restarted node with the higher ID waits for the other's redial timer.
- **Both dial, and the newer connection wins.** After simultaneous dials each node can keep the connection
  that the other closes, and both start again.
- **Both dial, and the lower ID refuses while its own dial is pending.** A pending dial that a partition
  swallowed then blocks the good connection. A delayed hello can also replace a newer connection.
- **Both dial, and both use one order (chosen).** Each hello carries a random incarnation of its process and a
  sequence number. Both nodes keep the connection on which the lower ID's hello has the higher number, and a
  new incarnation always wins. A connection is closed only for one that the other node prefers too.

In 8 kills of the leader of one shard on a busy machine, the restarted process had connected, released and won
its pre-vote 3 to 7 ms after its start-up log line. The read gap was 66 to 122 ms, so nearly all of it passes before that line.

## Silent connections

Application pings would wake both processes on every idle link. They are not needed: an idle connection is in no
retransmission back-off, so it works as soon as the link heals, or is reset by the first frame. Only a connection with
unacknowledged data is slow to recover, and `TCP_USER_TIMEOUT` closes that one after E/2 (0.25 to 3 s). A connection
attempt lasts at most E/4 (at most 1 s, the kernel's first SYN timeout), and attempts start at most that far apart.
A paused peer keeps its connections while its kernel has buffer space, since the kernel still acknowledges.

`TestSilentConnectionIsReplaced` discards the packets of one end with a socket filter. Partitions between
separate machines have not been measured.

## Injected cuts

Link faults act on frames above the transport, so a cut leaves the TCP connection up and healing it gives
no `OnConnected`. Recovery from an injected cut therefore rests on the retransmissions of Raft and of the hints,
and does not exercise the redial path.
