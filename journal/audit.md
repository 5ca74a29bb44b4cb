# An audit that shares no code

`leasekv chaos` uses the project's own client, and for P3 the intervals that the nodes record. A wrong assumption in
both the product and its checker would pass. The audit was written from the documentation alone.

## Design

A general linearizability search is exponential in the uncertain writes, so chaos applies it only to sampled keys. The
audit debits 1 and resends until it has a reply. The replies then give the only possible order, and two arrays for each
account check every read in linear time, at 8 bytes a read. The cost is that it covers only one kind of write.

With E = 10 s, ten scenarios in sequence need about three minutes. They run on different shards at once instead.

## What the first version missed

| Planted defect | Result | Change |
|---|---|---|
| `wiped-node-votes` | P1, P2 and P7 failed, but P6 passed: the wrongly elected leader could not serve | P6 also counts the elections won |
| `lease-from-ack` | P3 and P4 failed, but P2 passed: all writers were still waiting at the old leader | A probe debits at each new leader |

## The other commands, and "never executed"

The first version sent only `DEBIT`, `GET` and `SET ... EX`, and resent every write. It could not see a refused write
that executes, because the resend hides it, and the cluster client of go-redis resends by itself.

A sequence has one client, three keys and one attempt for each command, so a sequential model suffices. An uncertain
write makes the state a set. Continuing after one was rejected: it may commit at any later time, and a later write can
overwrite the trace of a refused one. A sequence therefore ends there, and is read back after the load and from the
restored backup. The model was written from docs/commands.md, and agreed with the product on its first run.

Each change below was built with `go build -overlay` and audited on 4 shards with the fast profile.

| Change to the product | Scenario | Violated |
|---|---|---|
| A decline is not remembered | `cut-leader` | P1 (at the read-back), 2 times |
| A repeated ID with another amount returns the first reply | `cut-leader` | Commands, 6 |
| `IFEQ` only tests for existence | `cut-leader` | Commands, 2; P1, 1 |
| `MSET` sometimes stops after 9 keys | `cut-leader` | Atomicity, 229 |
| A write that times out in the log gets `MOVED` instead of `UNCERTAIN` | All | Refused writes, 5 |
| Log time runs 5% fast | All | Expiry, 69 of 94 keys |
| A new leader continues the old leader's `SCAN` cursor | `cut-leader` | `SCAN`, 139 |
| `FCALL` needs only the role `read-only` | All | Access, 1; P1, 2; P2, 7 |
| `recover` selects the oldest log | `recover` | P1, P2, P7, refused writes, expiry, `SCAN` |
| `read_mode = "quorum"` uses the lease | `skew-clocks` | P2, P3, P4, thousands each |

Two first attempts passed. With only `cut-leader`, the fast log time went unnoticed, probably because nearly every TTL spans a
failover, in which log time stops. And the quorum mode is tested in two places, so removing one changed nothing.

## Separate machines

The audit cannot know how a site cuts links or power, so it injects nothing there. P1, P2 and P7 need no knowledge of
the faults. P3 to P6 need their periods, which the injector appends to a file with the clock of the audit's host. No
clock of a server is involved, so unlike the intervals of `leasekv chaos`, this checks P3 across hosts.

The first run there (commit 9db6a84) asked for only 100,000 reads/s, because the bench had saturated the tunnels near
50,000. It passed, with 88,141 reads/s and 4,847 debits/s answered over 420 s. The caution was unnecessary: the audit sends
a pipeline every 20 ms, so a higher rate adds bytes but few packets. A trial of 120 s at peak, with one partition and one
power loss, had 387,851 reads/s and 22,422 debits/s answered, with the tunnel's process at 54% of a core. It had no
violation, and exited with 1 as it should, because nothing in it tested P6.

The second run (commit f074ada) therefore used the peak rates, and passed with 329,000 reads/s and 18,100 debits/s answered over 300 s.
Its power losses were also moved: in the first run, those meant for the backup and the replacement came about a second after each had ended.

At commit 1b7021c, a trial of 40 s at twice the peak rates, with the operations but no fault, had 757,000 reads/s and 43,400 debits/s
answered. The servers were about 60% busy and their tunnels' process used 64 to 72% of a core. That leaves little for the loss of two machines, so the
next runs used these rates. Higher ones were not tried. At commit cfb3e78, on servers of 8 cores, that audit passed with 672,000 reads/s and 38,800 debits/s
answered over 420 s: 283 million reads and 17 million writes, with a longest read gap of 10.2 s.

The run in [first-release-checks.md](first-release-checks.md) (commit f1f18b1) had servers of 4 cores, and therefore the peak rates. They were 73 to 89% busy in a sample during the rolling restart, which took 50 s.
Because that restart might have lasted until the end of the load, the power loss on all machines was scheduled after the replacement. The restart ended in
time, so a second one followed it. The backup took 19 s and the replacement 20 s, each with its faults.

At commit cfb3e78, one audit of the planted `reply-before-sync` passed, and so missed the defect. Of 21 further runs, all reported it.

On one 32-vCPU machine that was busy with other work, 64 x 5 nodes at peak passed in 3 minutes, with 47 million reads and
2.2 million debits. That was before the audit had large values. No run of the extended audit found a defect in the product.

## Review of fault tests that had been changed

| Change | Finding | Now |
|---|---|---|
| Uncovered answers make P3 inconclusive only after 20 of them and a whole E | The original check was wrong, because a leader can confirm a read with a majority. But an overlap lies at the end of a lease, and a record that lacked its last 0.6 E passed | One uncovered answer during another node's interval violates P3. Five sequential, quick ones are inconclusive |
| A silence of E/2 ends such a sequence | Needed only because held reads, which one round confirms together, counted separately | Removed. Concurrent answers count once |
| Chaos repeats a transfer that another node wins | No promise names the winner, but the repetition had no limit of its own, and hid that `leasekv transfer` waited until its timeout | The admin client sends at most three requests, and chaos fails if they do not suffice |
| The simulator omits rollbacks after a promotion | The limit is real, but it also omitted volumes that included the promotion | Only volumes that may lack it are omitted |
| The simulator ends the lag at a snapshot transfer | Sound if the majority waits for it, but a transfer to the faulty minority ended the leader's lag too | Only transfers within the majority end it |
