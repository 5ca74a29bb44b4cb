# The restart check copies a newer log

## Problem

Node 1 led under writes and was cut off with an uncommitted tail. Node 5 was isolated, nodes 2 to 4 lagged by 300 ms, nodes 1 to 4 were killed, and
node 1 then reached only node 3. At 84f4b83, reads resumed after 20.6, 20.6, 20.6 and 20.9 s, against the 20 s of P5. Node 3 cannot tell that tail from
writes that a rollback erased, so it withheld its vote for 1.6 E. An election among lagging nodes takes another 0.4 E.

## Why the simulator missed it

- A lagging iteration sent its messages at once and was busy afterwards, for 0.75 lags on average. A real node sleeps before its sends, so a round trip
  takes three lags, and four with a sync.
- Restarts seldom coincided with the end of the faults, and a tail on a minority was rare.
- No check lagged all nodes by 300 ms with the fast timing.

With the first two corrected, the old code violated P5 in 47 of 40,000 seeds. Many of those were [split votes](pre-vote-order.md).

## Options

| Option | Result |
|---|---|
| Wait 1.2 E, or only while the holder reaches a majority | Not built: it loses writes whose holder returns between 1.2 E and 1.5 E |
| Grant pre-votes early and only the vote late | Not built: it gains 0.09 E |
| Copy the entries from the answers to the probes | With the new order of pre-votes, 1 violation in 30,000 seeds: a node behind the holder's compacted log cannot merge them |
| The same, and such a node relays the holder's uncommitted tail | **Chosen.** The real case resumes after 14.0 to 14.3 s in six runs |

The copy also protects more than the wait did. Three scripts of `internal/check/sim/testdata/elections.txt` lose an acknowledged write with the old code, because its holder
fails after one answer. The wait of 1.5 E remains for a log that cannot be copied: the holder speaks protocol version 2, fails before it has sent
everything, or has more than 256 KiB to relay. The extension to 1.6 E is gone. It let a holder finish its own wait, and a holder now copies too.

## Mistakes on the way

- A copy hid a rollback from the leader, whose `Match` starts a recovery. The node now compares the first append with the first index that it copied.
  The first version of that compared later appends too, and sent an intact node into recovery in 1 of 40,000 seeds.
- A node relayed a tail after its own log had overtaken it. The receiver would have attributed the tail to that newer log and truncated
  acknowledged entries. Found by reading; no seed showed it.
- A node that had a leader requested nothing. If that leader's entries were lost, it waited for 1.5 E.

## The start after a clean stop

The guess in [restart-time.md](restart-time.md#a-clean-stop-can-cost-an-election-timeout) was right, and a script reproduces it. The first leader's stored promise
names its successor by then, so nobody releases the first term again. A node releases only a term that it won, so a release now ends the promises of
all earlier terms too. With 32 x 5 nodes, 5 of 20 starts took 10.2 to 10.6 s before, and none of 20 took more than 1.2 s afterwards.

## Copies delayed a catch-up

In 1 of a million seeds (10855422 at ecdfcf5), a node that was 100 entries behind probed its peers during a handover. An answer of 256 KiB took 0.6 s on
the link, and the probe was repeated every 0.25 s. The new leader queued six such answers among its appends, which cost 3.7 s. With writes at 80% of the
link, the follower missed its limit of 26.5 s.

A leader that has confirmed an entry of its term now omits confirmed entries from its answers. The answer's commit position protects them, and appends deliver
them within the window. The seed then catches up in 15 s. Requesting or sending the entries only once was rejected: after a lost message, the first
answer would carry none, and a holder may fail after one answer. So other nodes still repeat a copy until their first answer arrives.
