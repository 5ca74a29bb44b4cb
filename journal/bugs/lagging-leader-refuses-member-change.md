# A leader reported its own lag as its followers'

Found by a model tester of the operator's tools. With 900 ms of lag on the leader, `member move` refused, because each round trip exceeded the limit of 1.5 s.

The limit grows by four times the measured delay of the leader's event loop.

Test: `TestLeaderDoesNotReportItsOwnLagAsThatOfItsFollowers`. The case passes on real processes. Four of five moves failed before, and none of five after. Cost: a lagging leader reports a stalled follower up to 6 s later.
