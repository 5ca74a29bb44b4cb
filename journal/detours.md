# Detours around a cut link

## Problem

With the link between two of three zones down, every leader kept its majority, so none moved. A gateway failed 38% of its payments for as long as that lasted, and passed its health check.
`leasekv fault cut` spared the gateways' connections, so no test showed it.

## Design

| Option | Verdict, by reasoning |
|---|---|
| Fail the health check | Both zones' gateways would fail it, and one beside an application has no balancer |
| Move the leaders to the zone that reaches both | One zone would carry all load, and a leader does not know which clients it has lost |
| Forward each request to another gateway, as its client | It needs a second implementation of order, deadlines, users and rules across that hop, and the client-timed lease would be the other gateway's |
| Forward the frames of links | Plain writes, transactions and scripts take no link |
| Tunnel whole connections through another machine's gateway | Chosen. Routers are unchanged, and TLS, identity and leases stay end to end |

- **A new dial decides,** not the silence itself. A kernel answers a dial for a paused, overloaded or dead process, so those cause no detour and close no connection.
  The router's own second connection would come only after 5 s for writes.
- **Relays are the machines of the shard's other members.** A leader with a majority is reachable from some of them, and a gateway beside an application knows no others.
- **A dead machine has no relay.** The addresses of one host share their searches, which back off to 8 s, so a failover starts few handshakes.
- **Tunnels run on goroutines,** because a connection of the event loop has one layer of TLS, and a tunnel needs two. Links take the detour too, so its traffic stays batched.

Plain writes in flight at the cut end `UNCERTAIN`, and so do those in a tunnel whose relay restarts. The Go client takes no detour.
