# SIGHUP, or a second SIGTERM, skipped the handover

- **Found by** a model tester of maintenance (SIGHUP) and a model developer (SIGTERM).
- **Symptom.** After SIGHUP to a supervisor, writes waited for an election timeout. A node that got SIGTERM from both a process manager and its supervisor died during its stop.
- **Cause.** SIGHUP had no handler, and the first signal removed the handler of SIGTERM.
- **Fix.** Both start a clean stop and stay handled. An inherited ignored SIGHUP stays ignored, for `nohup`.
- **Test:** `TestRepeatedStopSignalsEndInACleanStop`.
- **Cost.** Only SIGINT or SIGKILL cuts a stop short.
- **Rerun on real processes.** A debit sent 0.3 s after SIGHUP succeeds at once.
