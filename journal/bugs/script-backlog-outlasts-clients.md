# Scripts run long after their clients have closed (open)

A model tester of the limits sent endless scripts from 1,000 clients of a gateway, and closed them. A short `EVAL` through that gateway then had no reply for over 70 s.

A gateway sends up to 4,096 scripts on one connection to a shard. They have no deadline there and cannot be cancelled, and each may run for 250 ms.

A window of 256 was tried and dropped: the reply still took 64 s, and pipelined `EVAL`s ran at 16,000 and 29,000 a second instead of 46,000 and 62,000, on a busy host.
A fix needs a deadline that the node checks before it starts any script, which changes the protocol between gateways and nodes.

Expected-failure test: `script_backlog_outlasts_clients`.
