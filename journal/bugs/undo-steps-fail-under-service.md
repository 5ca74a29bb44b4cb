# Machines did not start after the steps that undo a `recover`

**Found by** a model tester of the operator's tools.

**Symptom.** A machine with a leftover `--recover=ID` exited, because step 2 creates empty directories. The service user also cannot open files that root has created. Both errors name their cause, and nothing is lost.

**Cause.** The steps mentioned neither the flag nor the owner. The refusal itself [is needed](recover-flag-on-empty-directory.md), because an unmounted volume looks the same.

**Fix.** Only the manual changed.

**Tests.** `TestReplacedLogCanBeBroughtBack` follows the steps without the flag. In the tester's run, removing the flag sufficed.
