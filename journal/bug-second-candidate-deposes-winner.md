# A second candidate deposes the winner under lag

**Found by** the simulator, in seed 112272464, which also fails at bf1060f. Reads had not resumed after 2 E, although the second election was won after 1.94 E.

**Cause.** Four of five nodes restarted, all lagged by 0.03 E, one was isolated, and the link between nodes 2 and 4 was cut. Both of those passed the pre-vote. Node 4 ranked first, but node 2 skipped to the higher term,
and won 0.24 E after it stood. Its first append reached the voters just after their wait of E/5 had ended and they had granted node 4 another pre-vote. Node 4's new term then deposed it.

**Fix.** None was tried, and the bug is open. Voters could wait longer, as [candidates do](bug-slow-minority-delays-resumption.md), but that delays each election after a failed one.
One seed of over a million showed the miss, so such a change needs as many to show that it causes no others.

**Test.** `TestKnownIssueSecondCandidateDeposesWinner` in the simulator expects the miss.
