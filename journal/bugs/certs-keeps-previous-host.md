# `certs` kept a certificate for another host

**Found by** a model tester of security. A corrected `NAME=HOST` exited 0 and changed nothing.

**Cause.** Only the existence of the file was tested.

**Fix.** An existing certificate is verified as a node would, which also covers expiry and a removed authority.

**Tests.** `TestExistingCertificateForAnotherHostIsAnError`. The case passes on real processes.

**Cost.** None.
