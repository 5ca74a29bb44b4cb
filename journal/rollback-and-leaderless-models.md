# Models of the rollback rules and of leaderless reads

## Problem

Only random seeds checked the restart check, the known commit, recovery and confirmed commits. `lease.pml` has no logs, and with
11.8 million states no room for them. So each subject has its own model without time, and all searches share about two minutes.

## The size of the rollback model

Three nodes, two terms, two entries.

| Model | States |
|---|---|
| An image taken at any step; commit and match indexes on every node; votes in transit | Stopped by a counterexample at 1.5 million |
| The image is drawn at the rollback; an acknowledgement commits at once | Over 4.2 million, stopped after 30 s |
| Each timeout expires as early as the condition of P6 allows | 2,135,099 |
| Term 1 is unopposed; equivalent promise terms are merged; restarts without a rollback are a size of their own | 496,726 |

## What it found

The first version reported two leaders in one term. It accepted any answer as that of a holder, as the text of P6 did. The code
assumes a spent vote, and records the best log, only at a peer's first answer. A peer that answers from an earlier term, and reaches
the erased term later as a candidate, can thus receive the vote that the rollback erased. The model passes once a holder is defined by
its first answer, and that is the condition to document. Spending the vote at every answer was not built: a restarted node keeps
probing, so it would refuse each candidate whose answer overtakes its vote request.

## The leaderless model

It has no confirmed or applied index for each node, and no reports in transit. One index says what any node could have confirmed from
all acknowledgements ever sent, and a read is checked at every index that its node could have applied. That covers more runs than
the code has, in 465,354 states with a restart and an election. It found no violation.

One planned defect has no counterexample at three nodes with two terms, or at five nodes with one: counting answers by the newest
membership instead of that at the applied index. It is therefore not among the cases, and the models do not show that this rule is needed.

## The exemption

A model that compared the checks with the promises found that the timeouts could not expire before a holder had answered, which left out the rollbacks that had lost writes.
They now expire at any step, and only a reboot without a report exempts a run, from one property. The boot record adds 15% to the states. A commit index on each node
is a size of its own: three terms and one entry, in 3,142,866 states.
