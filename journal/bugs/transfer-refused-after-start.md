# `transfer` was refused right after a start

**Found by** a test that failed in 21 of 280 runs.

**Cause.** The target had just finished its recovery, which the leader learns only with the next heartbeat's response.

**Fix.** The command repeats a refused request for 2 s.

**Tests.** `TestTransferRepeatsItsRequestUpToALimit`.

**Cost.** A transfer to an unavailable node fails 2 s later.
