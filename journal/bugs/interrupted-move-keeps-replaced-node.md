# A redirected move kept the old voter

Found by a model tester of the operator's tools. Removing the first learner erased the only record of the node to be replaced.

The new learner inherits that record, and the two are exchanged in one step.

Test: `TestRedirectedMoveResumesAfterAnyStep`. The case passes on real processes. No cost.
