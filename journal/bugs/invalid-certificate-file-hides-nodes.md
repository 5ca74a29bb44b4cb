# An invalid certificate file made serving nodes appear down

**Found by** a model tester of security. The monitor port reported them as down, and the alert for the file never fired.

**Cause.** The supervisor read its certificate for each request. Under `local` it used the administrator's secret instead.

**Fix.** Each monitor uses the last valid certificate of its machine. It closes its idle connections when that changes, because the first version failed one `/readyz` after a rotation of the authority.

**Tests.** `TestMachineSourceKeepsValidCertificate`. The case passes on real processes.

**Cost.** None.
