# `local` refused the default profile of the first release

Found by a model tester of the operator's tools. `--profile default` compared the stored timing with a default whose `max_clock_pause` had changed.

The value of the first release also matches.

Test: `TestDefaultProfileMatchesThatOfTheFirstRelease`. The case passes on real processes. No cost.
