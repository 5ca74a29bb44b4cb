# Conflicting histories after a rollback

## Problem

A block-level rollback with a reboot cannot be detected while the holders of the erased writes are unreachable. Release 0.3.0 also mishandled the later contact:

- A rolled-back minority of an earlier membership deposed the intact majority with its higher term. The receiver of an append excluded itself, whichever history was intact, and nothing told the sender. Debits of 60 and 70 were approved on a limit of 100.
- Only the next batch stored a commit index. Restarted holders considered their last batch uncommitted, and discarded it.
- A reused `--recover=ID` left one INFO line.

## Which history stops

After a partition, each side usually lacks a commit of the other. These rules were considered on paper:

| Rule | Result |
|---|---|
| Reject a leader that lacks the committed membership | Covers only forks across a change of members |
| The leader with the higher term stops, because it violates leader completeness | One election on the intact side reverses the verdict, and a single rejected append causes one |
| Both stop | Safe, but a minority takes down an intact majority |
| Both stop, unless one left the common prefix first with an unverified term | Chosen. It depends only on the two logs, not on the order of messages, and never lets both continue |

The log already recorded the starts of unverified terms, so the comparison works on compacted logs. The summary is omitted between a leader and a matching, responsive follower, which is the write path.
The stop is in the hard state, because a restart out of reach of the holders would otherwise serve again. Evidence is relayed, because a holder may reach only a follower.
The answer to a refused peer is a probe instead of a new message type, so 0.3.0 decodes it.

A term was first unverified only without a majority's answers. When four of five volumes were rolled back together, they vouched for each other and elected a second leader of an erased term, which no comparison of positions can detect.
Now one missing answer suffices, and so does being the only voter.

The first rule compared only the indexes at which two unverified terms began. After a power loss, two nodes continued without the former leader and its uncommitted last entry. One was then rolled back, and elected that leader.
That fork began one index later, so it passed for the original: it stopped the holder, and approved 70 after 60 on a limit of 100. An unverified term now also records its leader's commit index, and only that counts.
The record is a second pair in the same list, which 0.3.0 passes on. The list therefore covers 16 terms instead of 32. Stopping both whenever both have such a term would let a minority stop a majority that had once restarted with a node down.

The price: a directory from a block-level clone of the whole cluster that ran elsewhere has the same identity and contradicting commits, and stops the shard until `recover`. Neither side can prove that the other departed.

A shard that mixes 0.3.0 and 0.4.0 keeps the old behavior, because both halves of the rule need the old binary. A fork on 0.3.0 has its own majority and ignores summaries. A holder on 0.3.0 falls silent at the first contradicting append, which looks like a crash.
`mixed_releases_keep_fork` in test/knownissues shows both on real processes, and its control on 0.4.0 stops the fork.

## Remembering commits

Syncing the commit index before each reply would add a second sync to every write. Instead the boot record holds it (two stores to mapped memory), and the next batch. A batch of its own follows after 200 ms, which
exceeds the 100 ms between the batches of a deferred follower. A shard with fewer than five writes a second therefore syncs twice for each.

The first plan stored the confirmed index. That fails if the leader is the node that is rolled back: its followers know of the commit, but learn of the confirmation only with the next message. So the commit acknowledgement is stored, and restored without being applied.

A holder that loses power before that batch has the same files as one whose leader died before the entry reached a majority. In that run it must let a new leader replace the entry, so it does in both.
A record in the identity directory would lag too. The loss also needs a rollback that [no record exposes](bugs/identity-volume-misses-restored-snapshot.md).

Entries that a power loss left uncertain are saved whatever term replaces them. Saving all that a snapshot discards would warn after most power losses, so a snapshot must provably lack them.

## Tests

Each scenario of `sim/fork_test.go` runs 30 seeds, and names the planted defects that it detects. The first form of `conflict-adopts-term` only admitted the message, and went undetected: the check of the append itself also precedes the change of term.

The random runs found a defect in the saving of entries (2 of 12,000 seeds): the delayed batch shared its entries with the log, which compaction cleared meanwhile.

Warnings about a reused ID were first among a shard's problems. Callers treat those as ill health and waited forever, so they are separate lines of `status`.
