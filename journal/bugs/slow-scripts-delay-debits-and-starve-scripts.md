# Unrelated slow scripts delay debits, and starve other scripts

**Found by** a model tester of scripts, by reading, and reproduced by a model checker. Beside seven clients with endless scripts on another slot, a debit took 1.5 s, and an eighth client got one script through in 12 s.

**Cause.** The background worker went to whichever connection the event loop advanced first. A script kept the reservation of its slot while it waited for the worker.

**Fix.** Scripts get the worker in order of arrival, and keep their position for a rerun. One that waits for it reserves no slot. The same load now gives each client 7 or 8 runs.

**Cost.** The worker is idle for one commit if the next script waits for a write of its keys.

**Tests.** `TestScriptsGetTheWorkerInOrderOfArrival`, `TestScriptThatWaitsForTheWorkerDelaysNoWrite`.
