# The move of a single voter could not finish

Found by a model tester of the operator's tools. The leader refused the last step, from two voters to one.

That step is valid while one of the two replaces the other.

Test: `TestSingleVoterMoves`. The case passes on real processes. No cost.
