# The archive's unit named a missing binary

Found by a model tester of the operator's tools. The archive held the package's unit, with `/usr/bin/leasekv`.

Its copy names `/usr/local/bin/leasekv`, and the manual lists the user and directory that it needs.

Test: `packaging/check.sh`. The case passes on real processes. No cost.
