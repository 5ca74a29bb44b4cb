# A stalled device blocked the event loop in `io_submit`

Found by a model tester.

- **Symptom.** A leader answered nothing, not even `PING`, while the device under its ext4 was stalled or its XFS was frozen.
- **Cause.** The loop called `io_submit` itself. `RWF_NOWAIT` covers neither the freeze nor ext4's update of the timestamps.
- **Fix.** A goroutine submits, and the loop still collects the completions. Blocking writes on goroutines [cost far more](../log-write-submission.md).
- **Tests.** `TestBlockedSubmissionDoesNotBlockLoop`.
- **Result.** On real processes, the leader answered `SET`, `GET` and `PING` under both faults. With `--enable-faults`, a lease read still blocks on a frozen file system, because it is recorded in a mapped file.
- **Cost and limits.** Three alternating runs of `benchmarks/measure.py leasekv "--flags=--keys 1000000 --duration 8s --warm-up 1s" 400000` on 32 vCPUs:

| | Before | After |
|---|---|---|
| Read p99, ms | 1.15, 1.63, 1.42 | 2.46, 2.00, 2.18 |
| Write p99, ms | 24, 25, 25 | 28, 28, 27 |
| Node cores | 17.4, 17.4, 17.2 | 18.1, 18.0, 17.7 |
