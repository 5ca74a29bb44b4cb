# Concurrent restarts stopped a majority

Found by a model tester of the operator's tools. Beside a frozen node, `restart` acted on statuses that were 2 s old, and nothing ordered two commands.

The leader reserves one stop at a time, until its release or for 10 s, and accepts only syncs requested afterwards. The command then queries the nodes that it relies on again, which covers signals and a change of leader.

Test: `TestLeaderPermitsOneStopAtATime`. The case passes on real processes. Cost: after a killed `restart`, other commands wait or refuse for up to 10 s.
