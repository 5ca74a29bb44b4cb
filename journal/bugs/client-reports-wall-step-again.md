# The Go client suspended its leases without a new step of the wall clock

**Found by** a model that read the [detection of clock stops](client-ignores-its-stopped-clock.md). Each false report cost a minute of quorum reads, and no answer was wrong.

| Cause | Fix | Test |
|---|---|---|
| Each socket has its own detector, so an idle one reported an old step at its next reply | A detector omits a step that another of its client has reported since its own last reading. The first report suspends the leases under the same lock | `TestDetectorsThatShareStepsReportEachOnce` |
| A preemption of 100 ms inside a detector's first reading made the second look like a step. Gateways and nodes had this too | The first reading is verified like the later ones | `TestPreemptionInTheFirstReadingIsNoStep` |

Both tests inject the readings. No real clock was stepped.
