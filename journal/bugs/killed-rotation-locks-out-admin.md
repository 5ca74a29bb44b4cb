# A killed `user rotate admin` left no valid secret

**Found by** a model tester of the operator's tools, with SIGKILL. By the code, the loser of two concurrent rotations could also put the previous secret over the winner's.

**Cause.** The command replaced `NAME.secret` before the hash was stored, and kept the previous secret only in memory.

**Fix.** A new secret is staged in a file that is named after its hash. Each edit, before and after it, installs the staged secrets that are the newest of the stored users. `revoke-previous` therefore cannot revoke the only secret in `NAME.secret` after an interrupted rotation on that host.

**Tests.** `TestSecretFileStaysValidAfterInterruptedRotations`, `TestRevocationInstallsTheSecretOfAnInterruptedRotation`.
