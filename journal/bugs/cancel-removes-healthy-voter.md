# A cancellation kept a dead replacement

Found by a model tester of the operator's tools. `member cancel` completed every replacement that voted, and so removed a healthy voter.

It removes the replacement instead if that is down and the old node runs.

Test: `TestCancelKeepsTheRunningVoterOfAReplacement`. The case passes on real processes. No cost.
