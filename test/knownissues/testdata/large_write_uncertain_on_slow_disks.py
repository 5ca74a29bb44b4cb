#!/usr/bin/env python3
"""A write of 1 MiB must not end UNCERTAIN while the disks of its shard complete operations.

Trigger: each disk operation of all three nodes takes 3 s, which is twice request_timeout.
Control: the disks have no delay.
"""

from harness import Cluster, ErrorReply, SetupError, Trial, ViolationError, run_check
from limits_support import inject_fault

VALUE_SIZE, WRITE_TIMEOUT_S = 1 << 20, 120.0


def run_scenario(trial: Trial) -> str:
    cluster = Cluster(trial)
    cluster.initialize_nodes()
    cluster.require_reply("OK", "SET", "card", "40")
    if not trial.is_control:
        inject_fault(cluster, cluster.node_ids, "disk", "--delay=3s")
    reply = cluster.execute_on_node(1, "SET", "large", "x" * VALUE_SIZE, timeout_s=WRITE_TIMEOUT_S)
    description = f"SET of {VALUE_SIZE} bytes: expected OK, actual {reply}"
    if isinstance(reply, ErrorReply) and reply.get_code() == "UNCERTAIN":
        raise ViolationError(description)
    if reply != "OK":
        raise SetupError(description)
    return description


if __name__ == "__main__":
    run_check(__doc__, {"default": run_scenario})
