# A restart panicked after a removal

Found by a model tester of the operator's tools. `restart` indexed the current members with a position from its first layout.

It finds nodes by ID, and skips a removed one.

Test: `TestRestartSkipsANodeThatIsRemovedMeanwhile`. The case passes on real processes. No cost.
