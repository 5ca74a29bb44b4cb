# Checking that money is conserved

## Problem

`AUTHORIZE`, `CAPTURE`, `VOID` and the expiry of a hold change several keys, some without naming them, and balances go up as well as down.
Every existing checker relied on the opposite: the history checker on single keys that never hold a value twice, the bench on counters
that only fall, and the simulator on reads that name all of its keys.

## The model

| Option | Verdict |
|---|---|
| Sum the replies at the end of a run | Cheap, but blind to a wrong decline, a torn read, and two errors that cancel. Used only for the example's crash test, where the books are the user's view |
| A second state machine that updates balances | It would tend to repeat the server's arithmetic, and its mistakes |
| Store the terms of P8, and derive each balance (chosen) | A key is what was set plus the credits, and a map of charges by request. A `SET` drops the map, so "returns at most what it took" needs no generation counter, which the server uses |

It was written from `docs/commands.md` before the server's code existed, and agreed with the server on the first 30,000 generated commands.
Writing it exposed one fault in the specification: a resent `CAPTURE` got `NOHOLD` if a `VOID` had come between its attempts, which no linearizable history explains.
It now gets its first reply.

For the [second interface](authorization.md#the-second-interface), the model was rewritten after the state machine, so it is less independent. Its first comparison with a running cluster still found a fault:
a raise of an unknown hold reported the status `declined`.

## The simulator

Payments are added to the requests of 30% of the seeds, so they dilute no existing check. Their reads name one key. A further invariant needs no read at all:
a key that a leader reports as not pending must not change until the commit index is applied. On the first version of the server, 2 of the first 551 seeds broke it.
The trace of one pointed to a `VOID` of a raise, which changes the keys of another request ID. The state machine's own test found that fault too, and no seed has failed since its fix.

| Planted defect | First seed that detects it |
|---|---|
| `void-does-not-block`, `pending-ignores-hold-keys` | 4 |
| `set-ignores-holds` | 5 |
| `authorize-checks-first-key` | 33 |
| `init-ignores-lower-limit`, `void-refunds-capture` | 43 |
| `refund-ignores-generation` | 46 |
| `expiry-ignores-deadline` | 525 |

With the second interface, that invariant first failed on 30 of 1,200 seeds. The workload was at fault: its keys had no hash tag, which the server refuses, and captures now mark one slot as pending. With the tag, 3,000 seeds passed.

The simulator has no key that expires under a hold, and starts with new keys after a restore. A test without a cluster compares the state machine with the model for both. The model lacks overflow and the expiry of IDs, which unit tests cover.

## Histories

No client sends the expiry of a hold, so the checker adds it as an operation. If that never returned, each hold would double the search. It therefore ends with the first reply
that shows the hold as ended, or else before the final read, which also makes a hold that never expires a violation. Early expiry is left to the simulator and the bench,
because the clock faults of a scenario permit some.

## The bench

Every hold has the amount 1 and every capture 1 or 2, so each limit still only falls and keeps its two bounds ([bench-checker](bench-checker.md)). Partial captures
are therefore not measured. For the mass expiry, writes end before the first deadline, and from then on an expiry counts as one more write: the version is mirrored at its peak, and the floor keeps rising.

## A search that timed out

In six minutes of `chaos random --gateways` on 4 shards, one group of 533 commands exceeded the timeout of 60 s. Two writes were unanswered just before an outage of 10 s, with 218 reads in it, and never executed.
The search tried each of them, and each open expiry, at every position. The history was linearizable.

| Change | Search |
|---|---|
| An expiry no sooner than 0.9 s after its hold | Over 20 s |
| An unanswered write starts with the last `OUTCOME` that did not know it, and an expiry with the last that showed its hold open (chosen) | 2.8 s |
| That, and a hash of the state for Porcupine's cache | 2.7 s; dropped |

Shorter intervals can only reject more histories, and these bounds hold in every legal order.
