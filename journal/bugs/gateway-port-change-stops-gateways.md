# `setting set gateway_port` stops every gateway if the new port is occupied

**Found by** a model tester of the configuration group. The command succeeded, and listed the new port as in effect.

**Cause.** The supervisor stopped the previous gateway first, and the plan asked only the nodes, which repeat the stored value.

**Fix.** The previous gateway stops once the new one listens. The plan waits for the supervisors, and ends with their error after 6 s. `setting list` shows the port of a gateway that has not followed.

**Test.** `TestOccupiedGatewayPortFailsTheCommandAndStopsNoGateway`.
