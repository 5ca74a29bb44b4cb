# `restart` waited for its whole timeout after a lost stop request

**Found by** a model tester of the operator's tools, from the code, and reproduced with a proxy.

**Cause.** The request was sent once.

**Fix.** If it failed and the same process is not stopping, the command checks the quorum again and repeats it.

**Tests.** `TestRestartRepeatsALostStopRequest`, on real processes.

**Cost.** None.
