# A split vote after a restart under lag, with `fast`

**Found by** the simulator, in 8 of 85,000 seeds with adaptive promises, such as 1000090105699 at 57d9abfd. A bare majority had restarted, all nodes lagged by 300 ms, and lease reads had not resumed after 2 E.

A restarted node assumes a promise of 10 s. Its election timers did not follow that promise: they began at the shortest timeout, 1 s, and grew with the time without a leader.
A request for pre-votes then blocked later requesters for 50 ms, less than one iteration, so two nodes granted each other's requests and split the vote. The second election mostly ended just within the limit, which hid the fault.

An assumed promise that expires now sets the timers as any other does. A release still selects the shortest timers, so a clean restart is as fast as before.
`TestRestartedMajorityUnderLagElectsAtTheFirstCampaign` fails at its first seed without the fix.

Seed 1000730005646 at d79a699c has the same cause. While the timers grew, every round trip counted as slow. The second in rank was the first to count as fast again, overtook the first, and campaigned in its term.
