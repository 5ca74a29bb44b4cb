# A lagging leader was elected again, with `fast`

**Found by** the simulator, in 16 of 245,000 seeds with adaptive promises, such as 1000090455391 at 8657d99f. A leader that lagged by 500 ms had no successor after 5 s.

One follower's promise of 1 s expired and it raised its term, just before a late heartbeat renewed the promises of the others. The leader saw that term, named itself as its successor, and won again. The evidence of its slowness then began anew.

A leader whose last heartbeat was late now releases without a successor, and campaigns after a back-off. The default timing is unchanged. `TestLaggingLeaderIsNotElectedAgainAfterAHigherTerm` fails without the fix.
