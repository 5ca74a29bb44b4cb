# A start after a clean stop and a reboot cost one election timeout

- **Found by** a model tester of the core as a lead, and reproduced by another.
- **Symptom.** Five nodes got SIGTERM and lost their files in `/dev/shm`, as in a reboot. The first lease read came 10.1 s after the next start in 4 of 4 runs, against 0.3 to 0.4 s with the files.
- **Cause.** A release is not stored, so each node assumes its promise again. The last leader repeats its release only if a [lock token](crash-release.md) proves that its process has ended, and a reboot erases the tokens.
- **Fix.** The seal of a clean stop is a second proof. It holds the promise without its lock ID if that lock is the stopping process's, or is known to have ended. The next start then releases as after a crash.
  A seal alone would prove too little: a block-level copy of a running leader could be started, stopped and started again, and would release the lease of its original.
- **Tests:** `TestCleanStopProvesEndOfLeaderAcrossReboots`, and `TestCleanStopProvesNothingAboutUnknownLeaderProcess` for the copy.
- **Cost.** None. The format is unchanged, and the seals of earlier builds prove nothing. A leader that stops before its promise is synced can still cost the timeout.
- **Rerun on real processes.** The four starts took at most 0.3 s.
