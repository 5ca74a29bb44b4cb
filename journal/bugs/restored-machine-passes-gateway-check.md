# `/gatewayz` passed on a restored machine that heard no other

**Found by** a model that checked the users of restored machines. A load balancer would have sent connections to a gateway that could serve none.

**Cause.** The check looked for the problem `isolated`, and a node that recovers reports only `recovering`.

**Fix.** A node that recovers and hears no peer also counts as isolated for that check.

**Test.** `TestGatewayCheckFailsOnARestoredMachineThatHearsNoOther`.
