# Unreleased work after a048044

Authorization commands, import and export, endpoints and a shared log were built after a048044, and failed a fault test in CI. Their separate commits were lost.
Commit 8973abf holds the last tree of that work, and 787701b reverts it.

Only its fixes of bugs in a048044 were ported: two of liveness, the health checks, the `SCAN` cursor and other replies that stock tools read, signals, a damaged `members.json`, and three flaky tests.
Each product bug has its own `bug-` file here.
