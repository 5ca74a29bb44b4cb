# `/gatewayz` passed on a restored machine that heard no other

**Found by** a model that checked the users of restored machines. A load balancer would have sent connections to a gateway that could serve none.

**Cause.** The check looked for the problem `isolated`, and a node that recovers reports only `recovering`.

**Fix.** A node that recovers and hears no peer also counts as isolated for that check.

**Test.** `TestGatewayCheckFailsOnARestoredMachineThatHearsNoOther`.
Its first form restarted the gateway too, and failed in 1 of 10 runs under load: a gateway that starts after its nodes have noticed their isolation gets no slot map, which is another correct cause of 503.
The gateway now keeps running. That form passed 40 of 40 runs, and fails without the fix.
