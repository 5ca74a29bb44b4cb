# Authentication

## Secrets

A client opens two connections to each of 64 leaders, and reopens them in every failover. Each one sends `AUTH` to a
node with two processors and a read budget of 2 ms.

| Option | Check | Consequence |
|---|---|---|
| Passwords that people choose, with a slow hash (not built) | Tens of milliseconds by design | Needs a worker, a queue and a cache. Whoever fills the queue with wrong passwords delays every failover |
| Generated secrets with SHA-256 | 174 ns (`BenchmarkFindRole`) | Runs on the loop. No way to choose a secret |

A slow hash protects guessable passwords. With 130 random bits there is nothing to guess, so the second was chosen.
Each user can have two secrets, because otherwise the nodes and the application would have to switch at one instant.

Users are in a file and not in the log. The log is per shard, and `init` and `recover` need authentication when no
shard has a quorum. The price is copying the file, and `leasekv certs status` shows who lacks it. A file that is cut
off between two users is valid TOML and would revoke the rest, so it states its user count.

A revoked connection is closed without a reply. Clients treat `NOAUTH` as final, but after a close they reconnect and
send their current secret.

## Guessing

Refusing an address after some failures lets one misconfigured application lock out its host, or everything behind
one NAT. Delaying only the failure reply bounds nothing: a guesser takes 2 ms of silence for a no. So a throttled
address waits before each check, right or wrong. The rate is then the limit on pending connections divided by the delay.

## Pending connections

The peer and admin ports used to refuse new connections at their limits, so 256 or 64 idle sockets excluded everybody.
Now the oldest pending connection of the busiest address is closed instead.

## Certificates

One certificate for each machine, not for each node: the nodes of a machine run as one user and can read each other's
files, and membership changes create nodes without a visit to the authority. The host name alone cannot be the
identity, because simulated machines share one and an authority may sign for several clusters. A URI name carries both
the cluster and the machine. The certificate and its key share a file, so that no reload sees half of a renewal.

Files are polled. inotify allows 128 instances for each user by default, and one host runs 320 nodes.
