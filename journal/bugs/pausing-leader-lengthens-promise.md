# A pausing leader lengthens the promises, and then gets no CPU (open)

`leasekv chaos repeated-pauses --profile fast` lets a leader run for 20 ms between pauses of 340 ms. On a host with a load average of 80 to 270 on 32 CPUs, it misses P5 in about one of eight runs, by gaps of 2.0 to 11.5 s. No answer was wrong.

The gaps are multiples of 360 ms, with two pauses as the least. Each run of 20 ms in which the leader gets too little CPU time adds one. The logs show that: a leader counted two pauses in 3 s.
By reading, its second late heartbeat requests a promise of up to 10 s, as it must [under lag](../adaptive-promise.md). From then on only its own release ends the wait, while the check still allows 2 s.

A slow iteration now reads the peers before it sends that heartbeat, and sends the release at once. That was meant to let the release precede the longer promise, and **showed no gain in P5**:

| 16 simultaneous pairs of runs | Missed P5 | Leader not replaced within 2 s |
|---|---|---|
| Before | 2 | 7 |
| After | 3 | 4 |

Untried: a follower that is fast itself could refuse a longer promise to a leader that only pauses. It would then depose a leader that lags by 300 ms whenever that misses one second.
