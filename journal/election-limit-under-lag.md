# An election under lag can exceed E + 5 s

The first script of `internal/check/sim/testdata/elections.txt` required a lease within E + 5 s for ten seeds. About one in twenty other seeds missed that, so unrelated changes broke it.

A traced miss had one campaign and no rejected append. The campaign starts up to two lags of 300 ms after the promise. The pre-vote and the confirmation take three lags each, and the vote and the commit four.
Each takes one more if a message just misses an iteration. That makes up to 20 lags, or 6 s, and 17 exceed 5 s.

P5 promises 2 E, and no document promises E + 5 s. The protocol was left unchanged. The second script requires E + 6 s of every seed.
