# Replacing the authority cuts off the clients of a gateway beside an application

**Found by** a model tester of the security procedures. Every documented step succeeded, and new connections then failed to verify `gateway-NAME.pem`.

**Cause.** Renewal and its check knew only the machines' certificates.

**Fix.** `certs --renew` reissues the gateways' certificates with their names, and `remove-old-authorities` refuses while an old authority has signed one. The cluster does not know these gateways, so it cannot check their copies.

**Test.** `TestAuthorityRotationIncludesGateways`.
